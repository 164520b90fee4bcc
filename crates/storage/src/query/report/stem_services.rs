//! Adds a gap if `service:app` leaves out `app3.log`, which may be a rotation of a deleted `app.log`.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::report::findings::MAX_TIMESTAMP_LEAD;
use crate::query::select::selection::Selection;
use crate::snapshot::log_file::LogFile;
use insitu_logfiles::ReadError;
use insitu_query::filter::Target;

fn has_numbered_stem(file: &LogFile) -> bool {
    let stem = file.get_stream().path.file_stem().unwrap_or_default();
    (stem.as_encoded_bytes().last()).is_some_and(u8::is_ascii_digit)
}

/// Whether the events of `file` have a service that only its name gives.
fn has_stem_as_service(file: &LogFile) -> bool {
    let stem = file.get_stream().path.file_stem().unwrap_or_default();
    file.head.get_service().is_empty()
        && !file.content.source.has_configured_service()
        && *file.get_fields().service == *stem
}

impl NodeSnapshot {
    pub(super) fn report_stem_services(&self, selection: &Selection<'_>) {
        let predicates = (selection.steps.iter()).flat_map(|(filter, _)| filter.get_predicates());
        let service_predicates = predicates.filter(|it| it.target == Target::Service);
        let tests = Vec::from_iter(service_predicates.map(|predicate| &predicate.test));
        if tests.is_empty() {
            return;
        }
        let streams = (self.files).chunk_by(|left, right| left.stream_index == right.stream_index);
        let files = streams
            .filter(|files| has_numbered_stem(&files[0]))
            .filter_map(|files| Some((files, files[0].get_stream().get_stem_service()?)))
            .filter(|(_, (_, service))| tests.iter().any(|test| test.matches(service.as_bytes())))
            .flat_map(|(files, stem)| files.iter().zip(std::iter::repeat(stem)));
        for (file, (stem_path, stem_service)) in files.filter(|(file, _)| has_stem_as_service(file))
        {
            let own_service = file.get_fields().service.as_bytes();
            // A logger deletes the file without a number first.
            if tests
                .iter()
                .any(|test| test.matches(stem_service.as_bytes()) && !test.matches(own_service))
                && (self.listing.streams.iter()).all(|stream| stream.path != stem_path)
                && (self.listing.empty_files.iter()).all(|file| file.path != stem_path)
            {
                let error = ReadError::Ambiguous(format!(
                    "it may be a rotation of the service {stem_service} or another instance's log; name {} in `paths`, or set `service`",
                    stem_path.display()
                ));
                let mut window = file.get_known_window(&self.shared.scan_cache);
                if file.get_unindexed_length() > 0 {
                    let modified = file.content.generation.modified;
                    window.until = (window.until).max(modified.saturating_add(MAX_TIMESTAMP_LEAD));
                }
                let path = file.get_path().into_owned();
                self.findings.lock().add_gap(Some(path), window, &error);
            }
        }
    }
}
