//! The web UI's files, embedded in the binary.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::routing::get;

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 10] = [
    ("/", HTML, include_str!("../ui/index.html")),
    ("/style.css", CSS, include_str!("../ui/style.css")),
    ("/api.js", SCRIPT, include_str!("../ui/api.js")),
    ("/app.js", SCRIPT, include_str!("../ui/app.js")),
    ("/dom.js", SCRIPT, include_str!("../ui/dom.js")),
    ("/format.js", SCRIPT, include_str!("../ui/format.js")),
    ("/histogram.js", SCRIPT, include_str!("../ui/histogram.js")),
    ("/inspector.js", SCRIPT, include_str!("../ui/inspector.js")),
    ("/summary.js", SCRIPT, include_str!("../ui/summary.js")),
    ("/timeline.js", SCRIPT, include_str!("../ui/timeline.js")),
];

pub(crate) fn create_router() -> Router {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, content_type, content)| {
            router.route(
                path,
                get((
                    [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-cache")],
                    content,
                )),
            )
        })
}
