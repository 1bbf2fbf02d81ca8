# Where the time goes

## The question

At real speeds and sizes, what does a download wait for, how far is it from what the relays' lines allow, and why are the
last ones last? One machine cannot say. `peak` already fills 32 cores with 30 relays and collections at a quarter of their
size, and 120 downloads have no slowest hundredth to speak of.
