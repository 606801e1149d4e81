//! The arguments and the output that `quayvox simulate` and `quayvox loadtest` share.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::{AgentConfig, History, Population, Report, Scenario, analyze};

const DEFAULT_WAV_LISTENER_COUNT: usize = 3;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct RunArgs {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write a self-contained HTML report with plots
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Write the record of what each client sent, applied and played
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    /// Replace the scenario's seed
    #[arg(long)]
    pub seed: Option<u64>,
    /// Replace a scenario key, as in --set network.wifi.loss_percent=10; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
    /// The share of headsets that decode, and whose output is checked against the record
    #[arg(long, value_name = "PERCENT")]
    pub decode_percent: Option<f64>,
    /// Write WAV files of the first 10 minutes that chosen listeners heard
    #[arg(long = "wav-dir", value_name = "DIR")]
    pub wav_directory: Option<PathBuf>,
    /// A listener for --wav-dir, such as user-7; repeatable [default: three listeners]
    #[arg(long = "wav-listener", value_name = "USER", requires = "wav_directory")]
    pub wav_listeners: Vec<String>,
}

impl RunArgs {
    /// Reads the scenario, and applies `--set` and `--seed`. It also creates the output directories,
    /// so that a bad path fails before the run.
    pub fn load_scenario(&self, path: &Path) -> Result<Scenario> {
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read scenario file {}", path.display()))?;
        let mut overrides = self.overrides.clone();
        overrides.extend(self.seed.map(|seed| format!("seed={seed}")));
        let scenario = Scenario::parse(&text, &overrides)
            .with_context(|| format!("invalid scenario {}", path.display()))?;
        let parents = [&self.report, &self.html].map(|file| file.as_deref()?.parent());
        let directories = [self.history.as_deref(), self.wav_directory.as_deref()];
        for directory in parents.into_iter().chain(directories).flatten() {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create directory {}", directory.display()))?;
        }
        Ok(scenario)
    }

    /// Returns one configuration per headset. Decoding headsets are spread evenly over sites.
    pub fn build_agent_configs(
        &self,
        scenario: &Scenario,
        population: &Population,
        default_decode_percent: f64,
    ) -> Result<Vec<AgentConfig>> {
        let percent = self.decode_percent.unwrap_or(default_decode_percent);
        ensure!(
            (0.0..=100.0).contains(&percent),
            "--decode-percent must be in 0..=100, got {percent}"
        );
        let count_decoders = |user_count: usize| (user_count as f64 * percent / 100.0).ceil();
        let wav_listeners = self.select_wav_listeners(population)?;
        let build_config = |index| {
            let records_audio = wav_listeners.contains(&index);
            let is_decoding = records_audio || count_decoders(index + 1) > count_decoders(index);
            AgentConfig {
                is_decoding,
                records_audio,
                ..AgentConfig::new(scenario, population, index)
            }
        };
        Ok((0..population.count_headsets()).map(build_config).collect())
    }

    /// Analyzes `history`, prints the summary, and writes each requested file. The command's exit
    /// status is `Report::get_exit_code`.
    pub fn write_outputs(&self, history: &History) -> Result<Report> {
        let report = analyze(history);
        print!("{}", report.format_summary());
        if let Some(path) = &self.report {
            write_file(path, serde_json::to_string_pretty(&report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write_file(path, report.render_html())?;
        }
        if let Some(directory) = &self.history {
            history.write_directory(directory)?;
            println!("Wrote {}", directory.display());
        }
        if let Some(directory) = &self.wav_directory {
            write_wav_files(directory, history)?;
        }
        Ok(report)
    }

    fn select_wav_listeners(&self, population: &Population) -> Result<Vec<usize>> {
        if self.wav_directory.is_some() && self.wav_listeners.is_empty() {
            let channels = population.channels.iter().take(DEFAULT_WAV_LISTENER_COUNT);
            return Ok(channels
                .filter_map(|channel| Some(channel.members.last()?.user_index))
                .collect());
        }
        let online_count = population.online_count;
        let find_user = |name: &String| {
            population.users[..online_count]
                .iter()
                .position(|user| user.name.ends_with(name))
                .with_context(|| {
                    format!(
                        "--wav-listener must be one of user-1 to user-{online_count}, got {name:?}"
                    )
                })
        };
        self.wav_listeners.iter().map(find_user).collect()
    }
}

fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))?;
    println!("Wrote {}", path.display());
    Ok(())
}

fn write_wav_files(directory: &Path, history: &History) -> Result<()> {
    let spec = hound::WavSpec {
        channels: 1,
        sample_rate: quayvox_audio::SAMPLE_RATE,
        bits_per_sample: 16,
        sample_format: hound::SampleFormat::Int,
    };
    for headset in &history.headsets {
        let Some(samples) = &headset.audio else { continue };
        let mut users = history.population.users.iter();
        let user =
            users.find(|user| user.id == headset.user).context("a record names an unknown user")?;
        let mut buffer = std::io::Cursor::new(Vec::new());
        let mut writer = hound::WavWriter::new(&mut buffer, spec)?;
        samples.iter().try_for_each(|&sample| writer.write_sample(sample))?;
        writer.finalize()?;
        write_file(&directory.join(format!("{}.wav", user.name)), buffer.into_inner())?;
    }
    Ok(())
}
