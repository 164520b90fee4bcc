//! The web UI's files, embedded in the binary.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::routing::get;

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! embed_file {
    ($name:literal, $content_type:expr) => {
        (
            concat!("/", $name),
            $content_type,
            include_str!(concat!("../ui/", $name)),
        )
    };
}

/// The path, the content type and the content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", HTML, include_str!("../ui/index.html")),
    embed_file!("style.css", CSS),
    embed_file!("aggregates.js", SCRIPT),
    embed_file!("api.js", SCRIPT),
    embed_file!("app.js", SCRIPT),
    embed_file!("builder.js", SCRIPT),
    embed_file!("chart-queries.js", SCRIPT),
    embed_file!("charts.js", SCRIPT),
    embed_file!("completion.js", SCRIPT),
    embed_file!("connection.js", SCRIPT),
    embed_file!("dom.js", SCRIPT),
    embed_file!("export.js", SCRIPT),
    embed_file!("facets.js", SCRIPT),
    embed_file!("fleet.js", SCRIPT),
    embed_file!("follow.js", SCRIPT),
    embed_file!("form.js", SCRIPT),
    embed_file!("format.js", SCRIPT),
    embed_file!("graph-drawing.js", SCRIPT),
    embed_file!("graph.js", SCRIPT),
    embed_file!("groups.js", SCRIPT),
    embed_file!("histogram.js", SCRIPT),
    embed_file!("inspector.js", SCRIPT),
    embed_file!("line-view.js", SCRIPT),
    embed_file!("list.js", SCRIPT),
    embed_file!("messages.js", SCRIPT),
    embed_file!("metrics.js", SCRIPT),
    embed_file!("notices.js", SCRIPT),
    embed_file!("pattern-text.js", SCRIPT),
    embed_file!("query-text.js", SCRIPT),
    embed_file!("results.js", SCRIPT),
    embed_file!("rise.js", SCRIPT),
    embed_file!("rise-marks.js", SCRIPT),
    embed_file!("row-links.js", SCRIPT),
    embed_file!("start.js", SCRIPT),
    embed_file!("summary.js", SCRIPT),
    embed_file!("timeline.js", SCRIPT),
    embed_file!("trace-view.js", SCRIPT),
    embed_file!("url.js", SCRIPT),
];

pub(crate) fn create_router() -> Router {
    FILES
        .iter()
        .copied()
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
