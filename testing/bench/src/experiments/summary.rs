//! The figures of all experiments, and their comparison with the targets.

use std::fmt;
use std::ops::{Bound, RangeBounds};

#[derive(Default)]
pub struct Summary {
    figures: Vec<String>,
    targets: Vec<String>,
}

impl Summary {
    pub fn add_figure(&mut self, line: String) {
        println!("{line}");
        self.figures.push(line);
    }

    /// Adds a row with the value of each run, unless `values` is empty.
    pub fn add_target(
        &mut self,
        name: &str,
        target: impl RangeBounds<f64>,
        values: impl IntoIterator<Item = f64>,
    ) {
        let values: Vec<_> = values.into_iter().collect();
        let bound = match (target.start_bound(), target.end_bound()) {
            (Bound::Included(minimum), _) => format!(">={minimum}"),
            (_, Bound::Included(maximum)) => format!("<={maximum}"),
            _ => panic!("target {name:?} needs an inclusive bound"),
        };
        let met_count = values.iter().filter(|value| target.contains(value)).count();
        if let run_count @ 1.. = values.len() {
            let spread = format_spread(values);
            self.targets.push(format!("{name} | {bound} | {spread} | {met_count}/{run_count}"));
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [figures, targets] = [&self.figures, &self.targets].map(|lines| lines.join("\n"));
        write!(formatter, "{figures}\n\nMeasure | Target | Median (range) | Met\n{targets}")
    }
}

/// Formats `values`, which must not be empty, as `median (minimum-maximum)`.
pub fn format_spread(values: impl IntoIterator<Item = f64>) -> String {
    let mut values: Vec<_> = values.into_iter().map(|value| (value * 1e2).round() / 1e2).collect();
    values.sort_by(f64::total_cmp);
    let (median, minimum, maximum) =
        (values[values.len() / 2], values[0], values[values.len() - 1]);
    if minimum == maximum { median.to_string() } else { format!("{median} ({minimum}-{maximum})") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_runs_that_meet_each_target() {
        let mut summary = Summary::default();
        summary.add_target("Delay", ..=1.0, [1.004, 0.5, 1.0]);
        summary.add_target("Rate", 8.0.., [7.6]);
        summary.add_target("Skipped", 8.0.., []);
        assert_eq!(summary.targets, ["Delay | <=1 | 1 (0.5-1) | 2/3", "Rate | >=8 | 7.6 | 0/1"]);
    }
}
