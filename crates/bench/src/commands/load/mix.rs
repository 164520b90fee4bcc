//! The queries that the simulated users send.

use crate::model::{Model, ModelQuery, Step};
use insitu_generator::{Level, Request, TENANT_COUNT, get_current_time};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, MINUTE};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::Serialize;
use std::ops::Range;

/// How many distinct requests users look up by trace ID or order number.
const KEY_COUNT: u32 = 10_000;
/// This tenant has 4.5% of the traffic: about 5 million traces an hour at 1,000 full-size nodes.
const BROAD_TENANT: Option<u16> = Some(3);
const BROAD_STEP: Step = Step {
    tenant: BROAD_TENANT,
    ..Step::ANY
};
const BROAD_GATEWAY: Step = Step {
    service: Some("gateway"),
    ..BROAD_STEP
};

const RETRY_STEPS: [Step; 4] = [
    Step::RETRY,
    Step::new("payment", "retrying charge"),
    Step::new("payment", "gateway timeout"),
    Step {
        level: Some(Level::Warn),
        ..Step::RETRY
    },
];
const FAILURE_STEPS: [Step; 3] = [
    Step::FAILURE,
    Step::new("checkout", "checkout failed"),
    Step {
        min_status: Some(500),
        ..Step::FAILURE
    },
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum QueryClass {
    /// The flagship, with other filters, another window and another `within` each time
    Flagship,
    /// One timeline, by a Zipf-distributed trace ID
    Trace,
    /// The line with a Zipf-distributed order number
    Order,
    /// The failed checkouts of a Zipf-distributed tenant
    TenantErrors,
    /// One step with 4.5% of all trace IDs
    Broad,
    /// That step, then a rare one
    BroadRare,
    /// That step, then another with as many trace IDs
    BroadBroad,
    /// One step with every trace ID
    AllTraces,
    /// One step with 4.5% of all trace IDs, which every span of those traces matches
    BroadAllServices,
    /// That step, then the same one
    BroadAllServicesThen,
    /// One step that every line matches
    AllLines,
    /// A search with a regex on the raw line
    RawRegex,
}

pub struct QuerySource<'a> {
    pub model: &'a Model,
    pub max_window: Micros,
    pub write_lag: Micros,
}

impl QuerySource<'_> {
    pub fn get_written_until(&self) -> Micros {
        self.model
            .history
            .end
            .min(get_current_time() - self.write_lag)
    }

    pub fn draw_query(&self, class: QueryClass, random: &mut StdRng) -> ModelQuery {
        let written_until = self.get_written_until();
        let window = self.draw_window(written_until, random);
        let mut query = match class {
            QueryClass::Flagship => {
                let steps = vec![choose(&RETRY_STEPS, random), choose(&FAILURE_STEPS, random)];
                let pattern = format!(
                    "({{}} times 2 within {}ms) then {{}}",
                    random.random_range(1_500..=2_500)
                );
                ModelQuery::traces(&pattern, steps, window)
            }
            QueryClass::Trace => {
                ModelQuery::trace(self.model, self.draw_request(written_until, random), window)
            }
            QueryClass::Order => ModelQuery::search(
                Step::for_order(&self.model.fleet, self.draw_request(written_until, random)),
                window,
            ),
            QueryClass::TenantErrors => {
                let tenant = Some(draw_zipf_rank(TENANT_COUNT.into(), random) as u16);
                ModelQuery::search(
                    Step {
                        tenant,
                        ..Step::FAILURE
                    },
                    window,
                )
            }
            QueryClass::Broad => ModelQuery::traces("{}", vec![BROAD_GATEWAY], window),
            QueryClass::BroadRare => {
                ModelQuery::traces("{} then {}", vec![BROAD_GATEWAY, Step::FAILURE], window)
            }
            QueryClass::BroadBroad => {
                let service = if self
                    .model
                    .fleet
                    .streams
                    .iter()
                    .any(|stream| stream.service == "auth")
                {
                    "auth"
                } else {
                    "checkout"
                };
                let second_step = Step {
                    service: Some(service),
                    tenant: BROAD_TENANT,
                    ..Step::ANY
                };
                ModelQuery::traces(
                    "{} then {} within 1s",
                    vec![BROAD_GATEWAY, second_step],
                    window,
                )
            }
            QueryClass::AllTraces => ModelQuery::traces("{}", vec![Step::RECEIVED], window),
            QueryClass::BroadAllServices => ModelQuery::traces("{}", vec![BROAD_STEP], window),
            QueryClass::BroadAllServicesThen => {
                ModelQuery::traces("{} then {}", vec![BROAD_STEP, BROAD_STEP], window)
            }
            QueryClass::AllLines => ModelQuery::traces("{}", vec![Step::ANY], window),
            QueryClass::RawRegex => {
                let step = Step {
                    phrase: Some("retrying charge"),
                    is_regex: true,
                    ..Step::ANY
                };
                ModelQuery::search(step, window)
            }
        };
        query.written_until = written_until;
        query
    }

    /// The longest window up to `written_until`, with each bound moved inward by up to a sixtieth of it.
    fn draw_window(&self, written_until: Micros, random: &mut StdRng) -> Range<Micros> {
        let since = self
            .model
            .history
            .start
            .max(written_until - self.max_window);
        let mut draw_inset =
            || random.random_range(0..=(written_until - since) / 60) / MILLISECOND * MILLISECOND;
        since + draw_inset()..written_until - draw_inset()
    }

    /// A key's request lies in the middle of the windows, and stays the same for a minute.
    fn draw_request(&self, written_until: Micros, random: &mut StdRng) -> Request {
        let mut key_random = StdRng::seed_from_u64(draw_zipf_rank(KEY_COUNT, random).into());
        let length = self
            .max_window
            .min(written_until - self.model.history.start);
        let age = key_random.random_range(length / 10..=length * 8 / 10);
        let time = (written_until / MINUTE * MINUTE - age).max(written_until - length * 9 / 10);
        self.model
            .find_checkout(time, key_random.random::<u32>() as usize)
    }
}

fn choose(steps: &[Step], random: &mut StdRng) -> Step {
    steps[random.random_range(0..steps.len())].clone()
}

/// A log-uniform rank from 1 to `count`, which approximates a Zipf distribution with exponent 1.
fn draw_zipf_rank(count: u32, random: &mut StdRng) -> u32 {
    (f64::from(count + 1).powf(random.random()) as u32).min(count)
}
