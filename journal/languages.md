# Languages

**The problem.** The page ignored the browser's language, which was the first reason that new users gave for leaving. Its text was already
in one file.

| question | chosen | instead of |
|---|---|---|
| What formats the text? | The browser's `Intl`, for plurals, numbers, dates, units, sorting and the names of languages. | i18next itself, which would add a library for what takes ten lines. Its file format is kept, for translators' tools. |
| Where is a choice kept? | In the daemon's settings. At a gateway, in the visitor's browser. | The browser in both cases. The local page has a new origin at each start, so it would forget. |
| How does a switch take effect? | The page is drawn again. | A reload, which would stop a recording and lose what was typed. |
| What if a text is missing? | A test fails. | Falling back on English, which would cost each visitor a second file, and hide the gap. |
| How does a name keep its direction in Arabic? | Each value in a sentence is put between Unicode isolates. | `<bdi>`, which cannot go into an option, a label for screen readers or a title. |

The test of placeholders failed first on English: three texts had single braces, so publishers had been reading "holds {held} of {listed}".

Fields for numbers had to change too. An Arabic keyboard types its own digits, and "1.500" is fifteen hundred in Spanish, so that is
refused there, as "1,500" already was.

**Left.** No speaker has read the translations, and the page says so. The daemon's own sentences, which are most refusals, stay in English,
and name controls by their English labels. They are built from parts in some hundreds of places, so each would need a code first.
