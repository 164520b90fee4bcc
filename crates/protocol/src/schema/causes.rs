//! The tags of `patterns` and `compare`.

use crate::{tag_enum, tag_struct};
use insitu_model::causes::Analysis;
use insitu_model::causes::differences::Difference;
use insitu_model::causes::features::Features;
use insitu_model::causes::histogram::{Histogram, Series};
use insitu_model::causes::templates::{TemplateRow, TemplateStats, Templates};

tag_enum!(Analysis {
    1: Patterns {
        1: new_since,
        2: includes_possible
    },
    2: Compare {
        1: baseline,
        2: sample_size
    },
    3: Graph,
});
tag_struct!(Histogram {
    1: exponent,
    2: buckets
});
tag_struct!(Series {
    1: start,
    2: step,
    3: counts
});
tag_struct!(TemplateStats {
    1: count,
    2: first_seen,
    3: newest,
    4: level,
    5: services,
    6: histogram,
    7: log_start
});
tag_struct!(Templates {
    1: entries,
    2: total,
    3: count_error
});
tag_struct!(TemplateRow {
    1: template,
    2: count,
    3: first_seen,
    4: last_seen,
    5: level,
    6: services,
    7: series,
    8: example,
    9: is_possibly_old
});
tag_struct!(Features {
    1: fields,
    2: size_bytes,
    3: is_capped
});
tag_struct!(Difference {
    1: field,
    2: value,
    3: filter,
    4: share,
    5: baseline_share,
    6: score,
    7: sample_size,
    8: baseline_sample_size
});
