//! Loss concealment for G.711 and G.722, which repeats the last pitch period and fades it out.

const HISTORY_MILLIS: usize = 35;
/// Pitches from 67 to 200 Hz. A higher one matches at a multiple of its period.
const PERIOD_MILLIS: [usize; 2] = [5, 15];
const FADE_START_MILLIS: usize = 10;
pub(super) const MAX_CONCEALMENT_MILLIS: usize = 60;
const CROSS_FADE_MILLIS: usize = 4;

pub(super) struct Concealer {
    samples_per_milli: usize,
    history: Vec<f32>,
    period: usize,
    /// The samples concealed since the last decoded one.
    concealed_count: usize,
}

impl Concealer {
    pub fn new(sample_rate: u32) -> Self {
        let samples_per_milli = sample_rate as usize / 1000;
        let history = vec![0.0; HISTORY_MILLIS * samples_per_milli];
        Self { samples_per_milli, history, period: 1, concealed_count: 0 }
    }

    /// Stores decoded `samples`. After concealment, it first cross-fades into them.
    pub fn record_samples(&mut self, samples: &mut [f32]) {
        if self.concealed_count > 0 {
            let length = CROSS_FADE_MILLIS * self.samples_per_milli;
            for (index, sample) in samples.iter_mut().take(length).enumerate() {
                let weight = index as f32 / length as f32;
                *sample = weight * *sample + (1.0 - weight) * self.generate_sample();
            }
            self.concealed_count = 0;
        }
        self.history.extend_from_slice(samples);
        self.history.drain(..samples.len());
    }

    pub fn conceal_samples(&mut self, output: &mut [f32]) {
        if self.concealed_count == 0 {
            self.period = self.find_period();
        }
        output.fill_with(|| self.generate_sample());
    }

    fn generate_sample(&mut self) -> f32 {
        let index = self.history.len() - self.period + self.concealed_count % self.period;
        let elapsed_millis = self.concealed_count as f32 / self.samples_per_milli as f32;
        let gain = (MAX_CONCEALMENT_MILLIS as f32 - elapsed_millis)
            / (MAX_CONCEALMENT_MILLIS - FADE_START_MILLIS) as f32;
        self.concealed_count += 1;
        self.history[index] * gain.clamp(0.0, 1.0)
    }

    /// Returns the lag with the greatest normalized correlation to the end of the history.
    fn find_period(&self) -> usize {
        let [min_period, max_period] = PERIOD_MILLIS.map(|millis| millis * self.samples_per_milli);
        let window = &self.history[max_period..];
        let score_period = |period: usize| {
            let pairs = window.iter().zip(&self.history[max_period - period..]);
            let (product, energy) = pairs.fold((0.0, 1e-9), |(product, energy), (late, early)| {
                (product + late * early, energy + early * early)
            });
            (product / f32::sqrt(energy), period)
        };
        let best = (min_period..=max_period).map(score_period).max_by(|a, b| a.0.total_cmp(&b.0));
        best.map_or(max_period, |(_, period)| period)
    }
}
