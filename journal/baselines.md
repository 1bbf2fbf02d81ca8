# Baselines and their amendments

This is the design of release 0.3.0. [One inventory](inventory.md) has replaced it.

A file enters a path's baseline with its first link, and changes or leaves only if a person accepts that.

Checks used to rebuild the baseline from the links that remained, and one bit of the latest link accepted every difference. That had
[six bugs](bugs/script_hides_damage_once_a_folder_has_32_links.md). Now `library/amendments.py` decides once what a link changes, and that is
committed with the link. A check applies the amendments that its stored baseline lacks, in order.

| question | answer | rejected |
|---|---|---|
| Where is it written? | In the link's transaction, as a document of the path. It follows a moved path, and survives `remove`. | Rewriting the baseline's file, which needs a lock against checks and four syncs for each collection, and which a crash or a refusal would separate from the link. |
| What has a person been shown? | The changes since the edition that a publication replaces, as the preview counts them, or since a share's latest link. The notice names each. | A question at the terminal, which would stop every documented session that edits and publishes. So the agreement is the command itself, and the names come with its answer. |
| Thousands of changes? | 200 are named and accepted. The notice sends the rest to `verify --accept`. | Accepting "and 4,800 more". |
| A file that goes between the request and the scan? | The request then accepts nothing. | Trusting that the person is still watching. |
| A withdrawn file? | It is checked until a person publishes its removal. | Dropping it at the exclusion, after which the loss of a private master would pass for intact. |
| A file in doubt that was confirmed by its code? | It is accepted, whoever gives the code. | A second confirmation. |
| Links of earlier releases? | They are read as amendments, from the oldest that a person issued, or else from the latest, as their first check would have. | Starting with the oldest. 0.1.0 did not record who issued a link, so every edit that it published would have become damage. |

The document has about 45 bytes and the name for each file. A script's edits add nothing to it. A service that rotates files now has
them reported at the first check too, and not only at later ones.

The first guess was that a link need only be compared with the one before. That misses a file which returns after its removal was accepted,
so the scan also reads the stored baseline.
