//! The parser's regression gate. No record that was right or flagged may become wrong, no ordinary record may be wrong or
//! flagged, and any other change of a parse shows in a committed file.
//!
//! `INSITU_UPDATE_SNAPSHOTS=1 cargo test -p insitu-formats --test gate` rewrites `outcomes/` and `snapshots/`. It accepts
//! no regression. Add a reported misparse to `slot_pairs`, `line_forms`, `generator/payloads.py` or `inputs/` before its fix.

mod golden;
mod layouts;
mod line_forms;
mod outcomes;
mod parsed;
mod slot_pairs;
mod snapshots;
