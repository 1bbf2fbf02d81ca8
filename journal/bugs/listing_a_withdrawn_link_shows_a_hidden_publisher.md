# Listing a withdrawn link showed its hidden publisher

**Found by.** An independent tester of the core.

**How it showed.** `files` looked it up through the downloading side, for good. So did an open tab, as a tester of the clients found.

**Cause.** A home recognised only the links that it could still serve.

**Fix.** A path's record says whether it has issued a link anonymously. Its ended links are then not looked up by `files`, the
page or a gateway.

**Test.** The case `withdrawn link` in `tests/client/test_own_links.py`.

**Cost.** Their owner must use another home to look for other copies. A path is marked only once it has issued a link with this
release.

**Failed attempts.**
A second tester removed a share of 0.2.0. A removal now marks the path too
(`test_a_hidden_link_of_an_earlier_release_is_not_looked_up_after_its_removal`).
