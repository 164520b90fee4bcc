# The web UI's structure

**Decision.** Plain ES modules with JSDoc types, no framework and no build step. The URL is the only state. The page is in UTC.

| Question | Options | Choice |
| --- | --- | --- |
| Rendering | Preact or Lit would have to be copied into the repository, or built with Node before `cargo install`. | What a library would replace is `dom.js` and the virtual list, about 170 lines. The list needs its own scroll anchoring for revisions anyway. |
| Time zone | The browser's zone reads more easily, but a link with a typed time would then mean another window for a colleague. | UTC everywhere, named beside the inputs. The page sends `timezone=UTC`. 0.2.0 read typed times in the server's zone. |
| An event's fields | Sending decoded fields with every event roughly doubles a flagship's 15,600 lines, of which the user opens a few. | `POST /api/v1/decode` on a click. It uses automatic format detection, so a source's custom regex gives no fields there. |
| Focus in a virtual list | 0.2.0's rows were buttons, and scrolling replaced the focused one. | The list has the focus, and rows are options. |
| Lines around an event | A search returns the newest lines first, so the limit dropped the event itself. | Ask for 10,000, and quarter the radius until the event is among them. |

A first version let the details panel grow when the decoded fields arrived, which pushed the clicked row out of view. Its height is fixed now.
