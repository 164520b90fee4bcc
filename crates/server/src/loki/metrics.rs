//! Metric queries, whose results are Prometheus's matrices and vectors.

use super::{Call, LokiResult};
use futures::future::try_join_all;
use insitu_logql::metrics::{Labels, MetricPlan, Value};
use insitu_logql::syntax::Expression;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use serde::{Serialize, Serializer};
use serde_json::json;

/// A time in seconds, and a number as text.
#[derive(Serialize)]
struct Sample(serde_json::Number, SampleValue);

struct SampleValue(f64);

#[derive(Serialize)]
struct Series {
    metric: Labels,
    values: Vec<Sample>,
}

impl Sample {
    fn new(time: Micros, value: f64) -> Sample {
        let fractional = serde_json::Number::from_f64(time as f64 / SECOND as f64);
        let seconds = (fractional.filter(|_| time % SECOND != 0)).unwrap_or((time / SECOND).into());
        Sample(seconds, SampleValue(value))
    }
}

impl Serialize for SampleValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            f64::INFINITY => serializer.serialize_str("+Inf"),
            f64::NEG_INFINITY => serializer.serialize_str("-Inf"),
            value => serializer.collect_str(&value),
        }
    }
}

async fn run_plan(call: &Call, plan: &MetricPlan) -> LokiResult<Value> {
    let counts = (plan.ranges.iter()).map(|range| call.run_count(&range.count, range.window));
    let matrices = plan.build_matrices(&try_join_all(counts).await?)?;
    if matrices
        .iter()
        .any(|matrix| matrix.values().flatten().all(Option::is_none))
    {
        call.report_empty_count();
    }
    Ok(plan.evaluate(matrices)?)
}

pub(super) async fn evaluate_range(call: Call, expression: Expression) -> LokiResult {
    let times = call.parameters.parse_steps()?;
    let plan = MetricPlan::new(expression, times, &call.stream_labels)?;
    let matrix = plan.expand_value(run_plan(&call, &plan).await?);
    let series = matrix.into_iter().map(|(metric, samples)| {
        let samples = samples.into_iter().enumerate();
        let values =
            samples.filter_map(|(index, value)| Some(Sample::new(times.get_time(index), value?)));
        let values = values.collect();
        Series { metric, values }
    });
    call.respond_with_result("matrix", series.collect())
}

pub(super) async fn evaluate_instant(call: Call, expression: Expression) -> LokiResult {
    let times = call.parameters.parse_instant()?;
    let plan = MetricPlan::new(expression, times, &call.stream_labels)?;
    let matrix = match run_plan(&call, &plan).await? {
        Value::Matrix(matrix) => matrix,
        Value::Scalar(value) => {
            let Sample(time, value) = Sample::new(times.start, value);
            return call.respond_with_result("scalar", vec![json!(time), json!(value)]);
        }
    };
    let mut vector = Vec::from_iter(
        (matrix.into_iter()).filter_map(|(labels, samples)| Some((labels, samples[0]?))),
    );
    match plan.is_descending() {
        Some(true) => vector.sort_by(|left, right| right.1.total_cmp(&left.1)),
        Some(false) => vector.sort_by(|left, right| left.1.total_cmp(&right.1)),
        None => {}
    }
    let encode_sample =
        |(labels, value)| json!({ "metric": labels, "value": Sample::new(times.start, value) });
    call.respond_with_result("vector", vector.into_iter().map(encode_sample).collect())
}
