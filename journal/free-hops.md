# Free hops

A reader's middle and its rendezvous point were drawn blindly, so they often landed on full relays while
[others idled](where-the-time-goes.md). Each hop now gives a class of its load, and a download draws a loaded hop again.
