# The page has several small faults

**Found by.** The independent review of a58953ad.

**How it showed.** "Put first" opens the collection when it is clicked, and hardly changes the speed. Pasting a lasting link to a
page or a moment overflows the stack. A straight apostrophe finds no curly one. The focus is lost after several buttons. `1,5` is
saved as a limit of 15. A TIFF's link lacks its page, and a PDF's password is not given as the reason. A waiting repair shows only
"Checking…". Two messages name a wrong button or a raw pattern.

**Cause.** They are separate mistakes. No test pressed "Put first", or pasted a link with a place.

**Fix.**

| fault | cause | fix |
|---|---|---|
| "Put first" opens the row | The title's clickable area covered the row's buttons. | They lie above it. Each state that a test looks at is checked for covered controls. |
| "Put first" gains no speed | Giving way applied to full relays, and not to the user's own limit. | Under a limit, downloads that give way get a tenth, and what the others leave. In the simulator, the first of two has 89% instead of 47%. |
| The stack overflows | The viewer changed the route while it was being drawn. | A link's place is stored before its collection is opened. |
| Apostrophes | The search kept typographic marks. | It straightens quotation marks, and drops all dashes. |
| The focus is lost | Browsers drop it when a control moves or goes. | `static/focus.js` returns it, or parks it on the nearest ancestor. Escape in a PDF's boxes only leaves the box. Firefox moves the focus into a frame only after it has handled the key. |
| `1,5` | A browser's number field drops the comma. | The page reads the text itself, and refuses `1,500` as doubtful. |
| A TIFF's link, `1,100`, a password | They were not handled. | They are. |
| A waiting repair | The daemon reported only that a check ran. | It reports `repairing`, the page can stop that, and a restart says that the confirmation has lapsed. |
| Two messages | | They name "Restore the originals", and the file. |

**Test.** `test_controls.py`, `test_pdfs.py`, `test_drafts_and_questions.py` and `test_restored_homes.py` in `tests/cli`, and
`test_the_first_download_gets_most_of_a_limit_and_the_other_all_of_it_afterwards` in `tests/client/test_priorities.py`.

**Cost.** Under a download limit, mirrors and background downloads slow to a tenth while another download uses the rest.

**Failed attempts.** Playwright 1.66 cannot drive Firefox 153, because it always sends `emulation.setMediaFeaturesOverride`. Version
1.62 can, so `make firefox-test` installs that beside it.
