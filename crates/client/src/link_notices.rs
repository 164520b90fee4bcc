//! Says which `--link` fields link nothing, and in which order they would.

use crate::runner::Runner;
use futures::future::join_all;
use insitu_model::record::{Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::SECOND;

/// The timeout of each count. One that does not finish adds no notice.
const TIMEOUT: Micros = 2 * SECOND;

/// Adds a notice to `summary` for each field of `request` that no event has beside an earlier field.
pub async fn explain_links(runner: &Runner<'_>, request: &Request, summary: &mut Summary) {
    let options = &request.options.fields;
    if options.links.is_empty()
        || summary.status != Status::Complete
        || runner.interrupt.is_cancelled()
    {
        return;
    }
    let key = options.key.as_deref().unwrap_or("trace_id");
    let mut roots = vec![key];
    // `trace_id:*` also finds the events that have only a request ID.
    roots.extend((key == "request_id" && !options.no_link).then_some("trace_id"));
    let links = Vec::from_iter(options.links.iter().map(String::as_str));
    let checks = (0..links.len()).map(async |index| {
        has_pair(
            runner,
            request,
            &[&roots, &links[..index]].concat(),
            links[index],
        )
        .await
    });
    let results = join_all(checks).await;
    let idle_links =
        Vec::from_iter((links.iter().zip(results)).filter(|entry| entry.1 == Some(false)));
    if idle_links.is_empty() {
        return;
    }
    let order = find_order(runner, request, &roots, links.clone()).await;
    let notices = idle_links.into_iter().map(|(name, _)| match order.contains(name) {
        true => format!(
            "--link {name} links nothing in this order: use --link {}",
            order.join(" --link ")
        ),
        false => format!(
            "--link {name} links nothing: no searched event has `{name}` beside `{key}` or an earlier linked field"
        ),
    });
    summary.notices.splice(0..0, notices);
}

/// Those of `links` that a chain of pairs reaches from `roots`, in the order of that chain.
async fn find_order<'a>(
    runner: &Runner<'_>,
    request: &Request,
    roots: &[&'a str],
    mut links: Vec<&'a str>,
) -> Vec<&'a str> {
    let mut fields = roots.to_vec();
    loop {
        let checks = links
            .iter()
            .map(|name| has_pair(runner, request, &fields, name));
        let results = join_all(checks).await;
        match results.iter().position(|result| *result == Some(true)) {
            Some(index) => fields.push(links.remove(index)),
            None => return fields.split_off(roots.len()),
        }
    }
}

/// Whether an event has `child` and one of `parents`. `None` if the count is not complete.
async fn has_pair(
    runner: &Runner<'_>,
    request: &Request,
    parents: &[&str],
    child: &str,
) -> Option<bool> {
    let format_presence = |name: &&str| format!("{}:*", quote_value(name));
    let parents = Vec::from_iter(parents.iter().map(format_presence));
    let filter = format!("{} ({})", format_presence(&child), parents.join(" or "));
    let margin = match request.operation {
        Operation::Trace { .. } => Micros::MAX,
        _ => request.options.margin.saturating_mul(2),
    };
    let count = Request {
        operation: Operation::Search { filter, context: 0 },
        window: request.window.widen(margin, margin),
        options: Options {
            limit: Some(0),
            timeout: TIMEOUT,
            explain: false,
            ..request.options.clone()
        },
    };
    let (_, summary) = runner.collect(count).await.ok()?;
    (summary.status == Status::Complete).then_some(summary.count.total > 0)
}
