//! A line chart as inline SVG, styled by the page.

use std::ops::Range;

use html_escape::encode_text;

const PLOT_X: Range<f64> = 64.0..880.0;
/// From the bottom edge to the top edge.
const PLOT_Y: Range<f64> = 250.0..12.0;
/// The least distance between two marker labels; closer markers keep only their tooltips.
const LABEL_SPACING: f64 = 13.0;

pub(super) struct Series {
    pub name: &'static str,
    pub points: Vec<(f64, f64)>,
}

pub(super) struct Chart {
    pub title: &'static str,
    pub x_label: &'static str,
    pub x_range: Range<f64>,
    /// It is extended to include each point.
    pub y_range: Range<f64>,
    pub series: Vec<Series>,
    /// Labelled vertical lines.
    pub markers: Vec<(f64, String)>,
}

impl Chart {
    pub fn render_figure(mut self) -> String {
        self.series.retain(|series| !series.points.is_empty());
        for &(_, y) in self.series.iter().flat_map(|series| &series.points) {
            self.y_range = self.y_range.start.min(y)..self.y_range.end.max(y);
        }
        let mut elements = self.render_axes();
        elements.extend(self.render_markers());
        let mut legend = String::new();
        for (index, series) in self.series.iter().enumerate() {
            let points: Vec<_> = series
                .points
                .iter()
                .map(|&(x, y)| format!("{:.1},{:.1}", self.scale_x(x), self.scale_y(y)))
                .collect();
            elements.push(format!(
                r#"<polyline class="series-{index}" points="{}"/>"#,
                points.join(" ")
            ));
            legend += &format!(r#" <span class="series-{index}">{}</span>"#, series.name);
        }
        let (title, elements) = (self.title, elements.join("\n"));
        format!(
            r#"<h2>{title}{legend}</h2><svg viewBox="0 0 900 290" role="img" aria-label="{title}">{elements}</svg>"#
        )
    }

    fn scale_x(&self, value: f64) -> f64 {
        scale_value(value, &self.x_range, PLOT_X)
    }

    fn scale_y(&self, value: f64) -> f64 {
        scale_value(value, &self.y_range, PLOT_Y)
    }

    fn render_axes(&self) -> Vec<String> {
        let Range { start: left, end: right } = PLOT_X;
        let render_x_label = |x: f64, offset: f64, label: &str| {
            format!(
                r#"<text x="{x:.1}" y="{}" text-anchor="middle">{label}</text>"#,
                PLOT_Y.start + offset
            )
        };
        let mut elements = vec![render_x_label(left.midpoint(right), 36.0, self.x_label)];
        for (value, label) in compute_ticks(&self.x_range) {
            elements.push(render_x_label(self.scale_x(value), 18.0, &label));
        }
        for (value, label) in compute_ticks(&self.y_range) {
            let y = self.scale_y(value);
            elements.push(format!(r#"<path class="grid" d="M{left},{y:.1}H{right}"/>"#));
            elements.push(format!(
                r#"<text x="{left}" y="{y:.1}" dx="-8" dy="4" text-anchor="end">{label}</text>"#
            ));
        }
        elements
    }

    fn render_markers(&self) -> Vec<String> {
        let Range { start: bottom, end: top } = PLOT_Y;
        let (mut elements, mut labelled_x) = (Vec::new(), f64::MIN);
        for (value, label) in &self.markers {
            let (x, label) = (self.scale_x(*value), encode_text(label));
            elements.push(format!(
                r#"<path class="marker" d="M{x:.1},{top}V{bottom}"><title>{label}</title></path>"#
            ));
            if x - labelled_x >= LABEL_SPACING {
                labelled_x = x;
                elements.push(format!(r#"<text transform="translate({x:.1},{bottom}) rotate(-90)" dx="6" dy="12">{label}</text>"#));
            }
        }
        elements
    }
}

fn scale_value(value: f64, domain: &Range<f64>, pixels: Range<f64>) -> f64 {
    pixels.start
        + (pixels.end - pixels.start) * (value - domain.start) / (domain.end - domain.start)
}

/// Returns at most 9 labelled multiples of 1, 2 or 5 times a power of ten.
fn compute_ticks(range: &Range<f64>) -> Vec<(f64, String)> {
    let least_step = (range.end - range.start) / 8.0;
    let magnitude = 10_f64.powf(least_step.log10().floor());
    let factor = [1.0, 2.0, 5.0].into_iter().find(|factor| factor * magnitude >= least_step);
    let step = factor.unwrap_or(10.0) * magnitude;
    let precision = (-step.log10().floor()).max(0.0) as usize;
    let indexes =
        (range.start / step - 1e-6).ceil() as i64..=(range.end / step + 1e-6).floor() as i64;
    indexes
        .map(|index| index as f64 * step)
        .map(|value| (value, format!("{value:.precision$}")))
        .collect()
}
