//! Keeps the quality history in `data_dir/quality`, as gzipped JSON files of one hour each. The data is
//! expendable, so nothing is synced, and a file whose gzip checksum fails is skipped.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use jiff::Timestamp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Server;
use crate::soft_state::{HISTORY_DURATION_S, QualityHistory};

const FILE_DURATION_S: i64 = 3600;
/// Holds the format's version. The name before it is the hour's start in Unix seconds.
const FILE_SUFFIX: &str = ".v1.json.gz";
const OUTAGE_FILE_SUFFIX: &str = ".outages.v1.json.gz";
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

pub struct QualityStore {
    directory: PathBuf,
}

impl QualityStore {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.join("quality") }
    }

    /// Returns each file's start time and path.
    fn iter_files(&self, suffix: &str) -> impl Iterator<Item = (i64, PathBuf)> {
        fs::read_dir(&self.directory).into_iter().flatten().flatten().filter_map(move |entry| {
            let start = entry.file_name().to_str()?.strip_suffix(suffix)?.parse().ok()?;
            Some((start, entry.path()))
        })
    }

    fn read_files<T: DeserializeOwned>(&self, suffix: &str) -> impl Iterator<Item = T> {
        self.iter_files(suffix).filter_map(|(_, path)| {
            let read_file = || {
                let text = io::read_to_string(GzDecoder::new(File::open(&path)?))?;
                io::Result::Ok(serde_json::from_str(&text)?)
            };
            let result = read_file();
            result
                .inspect_err(
                    |error| tracing::warn!(%error, ?path, "skipped a quality history file"),
                )
                .ok()
        })
    }

    fn write_file(&self, name: String, contents: &impl Serialize) -> io::Result<()> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(&serde_json::to_vec(contents)?)?;
        let temporary_path = self.directory.join("partial");
        fs::write(&temporary_path, encoder.finish()?)?;
        fs::rename(temporary_path, self.directory.join(name))
    }

    pub fn load_history(&self) -> QualityHistory {
        let mut history = QualityHistory::default();
        self.read_files(FILE_SUFFIX).for_each(|buckets| history.import_buckets(buckets));
        self.read_files(OUTAGE_FILE_SUFFIX).for_each(|outages| history.import_outages(outages));
        history
    }

    /// Rewrites the files that contain `previous_save` and `now`, and deletes expired ones.
    pub fn save_history(
        &self,
        history: &QualityHistory,
        previous_save: Timestamp,
        now: Timestamp,
    ) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        let get_start = |time: Timestamp| time.as_second() / FILE_DURATION_S * FILE_DURATION_S;
        for start in std::collections::BTreeSet::from([previous_save, now].map(get_start)) {
            let starts = start..start + FILE_DURATION_S;
            self.write_file(
                format!("{start}{FILE_SUFFIX}"),
                &history.export_buckets(starts.clone()),
            )?;
            let outages = history.export_outages(starts);
            if !outages.is_empty() {
                self.write_file(format!("{start}{OUTAGE_FILE_SUFFIX}"), &outages)?;
            }
        }
        let oldest_start = get_start(now) - HISTORY_DURATION_S;
        let files = self.iter_files(FILE_SUFFIX).chain(self.iter_files(OUTAGE_FILE_SUFFIX));
        let mut expired = files.filter(|(start, _)| *start < oldest_start);
        expired.try_for_each(|(_, path)| fs::remove_file(path))
    }
}

pub(crate) async fn save_periodically(server: Arc<Server>) {
    let store = QualityStore::new(&server.data_directory);
    let (mut previous_save, mut is_failing) = (Timestamp::now(), false);
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let (now, state) = (Timestamp::now(), server.control.get_state());
        let save = || store.save_history(&state.soft.quality, previous_save, now);
        match tokio::task::block_in_place(save) {
            Ok(()) => (previous_save, is_failing) = (now, false),
            Err(_) if is_failing => {}
            Err(error) => {
                tracing::warn!(%error, "cannot save the quality history");
                is_failing = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::access::ListenerStatistics;
    use quayvox_routing::SiteId;

    use super::*;

    fn create_statistics(
        played_frame_count: u32,
        concealed_frame_count: u32,
    ) -> ListenerStatistics {
        ListenerStatistics { played_frame_count, concealed_frame_count, ..Default::default() }
    }

    #[test]
    fn an_outage_survives_a_restart_as_one_period() {
        let directory = tempfile::tempdir().unwrap();
        let (store, site) = (QualityStore::new(directory.path()), SiteId(1));
        let get_time = |second: i64| Timestamp::from_second(360_000 + second).unwrap();
        let mut history = QualityHistory::default();
        (-20..25).chain(40..42).for_each(|second| history.record_outage(get_time(second), site));
        store.save_history(&history, get_time(-1), get_time(50)).unwrap();

        let list_periods = |site, window_s| {
            let outages = store.load_history().collect_outages(site, get_time(60), window_s);
            Vec::from_iter(outages.iter().map(|outage| [outage.from, outage.until]))
        };
        assert_eq!(list_periods(site, 600), [[-20, 25], [40, 42]].map(|ends| ends.map(get_time)));
        assert_eq!(list_periods(site, 19), [[41, 42].map(get_time)]);
        assert!(list_periods(SiteId(2), 600).is_empty());
    }

    #[test]
    fn quality_history_survives_a_restart_with_the_downtime_as_a_gap() {
        let directory = tempfile::tempdir().unwrap();
        let (store, site) = (QualityStore::new(directory.path()), SiteId(1));
        let get_time = |second: i64| Timestamp::from_second(360_000 + second).unwrap();
        let mut history = QualityHistory::default();
        // The samples are in two files.
        for (second, concealed_count) in [(-20, 0), (-10, 100), (0, 100)] {
            history.add_statistics(
                get_time(second),
                site,
                &create_statistics(100, concealed_count),
            );
        }
        store.save_history(&history, get_time(-1), get_time(1)).unwrap();

        let (mut loaded, now) = (store.load_history(), get_time(60));
        loaded.mark_running(now);
        let samples = loaded.collect_samples(site, now, 80);
        assert_eq!((samples.len(), &samples), (3, &history.collect_samples(site, now, 80)));
        let [period] = &loaded.collect_late_periods(site, now, 80)[..] else {
            panic!("expected one")
        };
        assert_eq!((period.from, period.until), (get_time(-10), get_time(10)));
        assert_eq!(period.on_time_percent, 50.0);
        let [gap] = &loaded.collect_gaps(now, 80)[..] else { panic!("expected one gap") };
        assert_eq!((gap.from, gap.until), (get_time(10), now));

        let path = directory.path().join("quality/360000.v1.json.gz");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[20] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(store.load_history().collect_samples(site, now, 80), samples[..2]);

        let later = now + Duration::from_hours(14);
        store.save_history(&loaded, later, later).unwrap();
        assert_eq!(store.load_history().collect_samples(site, now, HISTORY_DURATION_S), []);
    }
}
