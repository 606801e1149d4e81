//! The self-contained HTML report.

use html_escape::encode_text;

use super::chart::{Chart, Series};
use super::{CROSS_SITE_DEADLINE_MS, EventReport, ON_SITE_DEADLINE_MS, Report, TimelineEntry};

impl Report {
    pub fn render_html(&self) -> String {
        let heading = self.format_heading();
        let mut sections = vec![
            render_table(self.build_rows()),
            self.build_delay_chart().render_figure(),
            self.build_timeline_chart("On-time share (%)", 99.9..100.0, |entry| {
                entry.on_time_percent
            })
            .render_figure(),
            self.build_timeline_chart("Median delay (ms)", 40.0..60.0, |entry| entry.delay_p50_ms)
                .render_figure(),
        ];
        if !self.events.is_empty() {
            sections.push(format!(
                "<h2>Events</h2>{}",
                render_table(self.events.iter().map(EventReport::build_row))
            ));
        }
        format!(
            include_str!("page.html"),
            heading = encode_text(&heading),
            verdict = if self.is_success() { "success" } else { "failure" },
            style = include_str!("page.css"),
            sections = sections.join("\n"),
        )
    }

    fn build_delay_chart(&self) -> Chart {
        let histograms = [
            ("on site", &self.delay_histogram.on_site),
            ("between sites", &self.delay_histogram.cross_site),
        ];
        let longest_delays = histograms.iter().filter_map(|(_, bins)| bins.last());
        let end_ms =
            longest_delays.fold(CROSS_SITE_DEADLINE_MS, |end_ms, bin| end_ms.max(bin.0)) + 10;
        let build_series = |(name, bins): (&'static str, &Vec<(u64, u64)>)| {
            let total_count: u64 = bins.iter().map(|(_, count)| count).sum();
            let mut points: Vec<_> =
                (0..end_ms).map(|delay_ms| (delay_ms as f64 + 0.5, 0.0)).collect();
            for &(delay_ms, count) in bins {
                points[delay_ms as usize].1 = 100.0 * count as f64 / total_count as f64;
            }
            (total_count > 0).then_some(Series { name, points })
        };
        Chart {
            title: "Delay distribution (% of played pairs per ms)",
            x_label: "mouth-to-ear delay (ms)",
            x_range: 0.0..end_ms as f64,
            y_range: 0.0..1.0,
            series: histograms.into_iter().filter_map(build_series).collect(),
            markers: vec![
                (ON_SITE_DEADLINE_MS as f64, "deadline on site".into()),
                (CROSS_SITE_DEADLINE_MS as f64, "deadline between sites".into()),
            ],
        }
    }

    fn build_timeline_chart(
        &self,
        title: &'static str,
        y_range: std::ops::Range<f64>,
        get_value: fn(&TimelineEntry) -> Option<f64>,
    ) -> Chart {
        let points =
            self.timeline.iter().filter_map(|entry| Some((entry.at_s as f64, get_value(entry)?)));
        Chart {
            title,
            x_label: "measured time (s)",
            x_range: 0.0..self.duration_s,
            y_range,
            series: vec![Series { name: "all pairs", points: points.collect() }],
            markers: self.events.iter().map(|event| (event.at_s, event.action.clone())).collect(),
        }
    }
}

fn render_table(rows: impl IntoIterator<Item = (String, String)>) -> String {
    let render_row = |(label, value): (String, String)| {
        format!("<tr><th>{}</th><td>{}</td></tr>\n", encode_text(&label), encode_text(&value))
    };
    format!("<table>\n{}</table>", rows.into_iter().map(render_row).collect::<String>())
}
