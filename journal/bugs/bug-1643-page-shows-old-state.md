# 1643 to 1649, 1652, 1654, 1655, 1669 and 1671. The page showed an old state as current

**Found by** the two independent tests of the web UI, run by a model.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1643 | A waterfall lacked a resumed node under `COMPLETE` | A trace that left the list was never read again | One that the page opened by itself gives way to the newest. A selected one is read by its ID |
| 1644 | Fleet's details said `unreachable` beside `ok` | They were written at the click | They follow each refresh |
| 1645 | `The server does not answer` stayed, and a failed `More` removed the buttons | Only a search cleared it | Any answer clears it, and a failed query restores the buttons of the shown result |
| 1646 | The bars had a node that the count lacked | Each chart is a later query, and was only repeated for a final revision | Charts are repeated when a revision loses a node. A chart with a further node says so, and the page then repeats its query once |
| 1647 | A cancelled query stayed orange and `waiting` | The last revision was not final | It is shown as final and partial, with its buttons |
| 1648 | A hung `serve` looked like silence | No request had a timeout, since a query may wait for a node | After 2 s of silence the page asks for a static file, and shows a banner if that takes 5 s |
| 1649 | The bars lacked lines that were dated ahead, and an unrelated one removed a pattern's end | The axis ended at the snapshot, and the page looked for any such line | The axis ends after the newest event, only a step's events count, and an open window has a notice. Its figures still grow |
| 1652 | Two links lost their event silently | Follow never opened it, and a trace had no note | Follow opens it by its ID, and a trace says that it cannot |
| 1654 | A search ended an export, and a cut CSV had no reason | The export had the search's signal | It has none, and the browser asks before it leaves the page. CSV has the headers `Insitu-Returned` and `Insitu-Reason` |
| 1655 | Fleet never recovered from a failed first load | That load preceded the loop | It is in the loop |
| 1669 | `OK` stayed while the alert fired | The start screen was loaded once | It refreshes like Fleet, and drops the states if that fails |
| 1671 | A failing edge looked healthy without its node | The figures had no mark | They have a `?` if the summary's status or caveats state a loss |

**Cost.** A follower of a quiet log may send one small request every 2 s. The start screen sends one every 10 s.

**Tests.** `crates/server/tests/outages.test.js`, and `windows.test.js` for 1649. The test of 1646 holds the bars' request while a killed agent starts, instead of killing the coordinator.
