//! Line plots as SVG, with moments marked.

use std::ops::Range;

use maud::{Markup, PreEscaped, Render, html};
use plotters::coord::Shift;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use crate::grouped;

const FONT: &str = "system-ui, sans-serif";
const INK: RGBColor = RGBColor(0x1c, 0x2a, 0x24);
const MUTED: RGBColor = RGBColor(0x5c, 0x6b, 0x64);
const GRID: RGBColor = RGBColor(0xe6, 0xeb, 0xe8);
const HARM: RGBColor = RGBColor(0xb3, 0x26, 0x1e);
const RELIEF: RGBColor = RGBColor(0x1d, 0x7a, 0x4c);
/// Blue, orange and grey, which colour-blind readers can tell apart.
const LINES: [RGBColor; 3] =
    [RGBColor(0x00, 0x72, 0xb2), RGBColor(0xe6, 0x8a, 0x00), RGBColor(0xa0, 0xa8, 0xb4)];

const TEXT_PX: f64 = 12.5;
/// No font is at hand to measure with, so this is a generous guess.
const LETTER_PX: i32 = 7;
const ROW_PX: i32 = 16;
const HEADING_PX: i32 = 36;
const NARROW_PX: (u32, u32) = (340, 260);
const LABEL_ROWS: usize = 3;

#[derive(Clone, Debug)]
pub struct Plot {
    /// With the unit of the values, which are never negative.
    pub title: String,
    pub x_name: &'static str,
    pub x: Range<f64>,
    /// Up to three. The first is drawn on top.
    pub series: Vec<Series>,
    /// In order of `x`.
    pub marks: Vec<Mark>,
    pub size_px: (u32, u32),
}

#[derive(Clone, Debug)]
pub struct Series {
    pub name: &'static str,
    /// `None` breaks the line.
    pub points: Vec<(f64, Option<f64>)>,
}

#[derive(Clone, Debug)]
pub struct Mark {
    pub x: f64,
    pub label: String,
    pub is_harm: bool,
}

type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;
type Drawn = Result<(), DrawingAreaErrorKind<std::io::Error>>;

impl Plot {
    /// A file of its own.
    pub fn svg(&self) -> String {
        let mut svg = String::new();
        let drawn = self.draw(&SVGBackend::with_string(&mut svg, self.size_px).into_drawing_area());
        drawn.expect("a string takes any drawing");
        svg
    }

    fn draw(&self, canvas: &Canvas) -> Drawn {
        canvas.fill(&WHITE)?;
        self.draw_heading(canvas)?;
        let values = self.series.iter().flat_map(|it| &it.points).filter_map(|point| point.1);
        let top = values.fold(0.0, f64::max).max(1.0) * 1.08;
        // Blocks have no halves.
        let x_ticks = (self.size_px.0 as usize / 70).min((self.x.end - self.x.start) as usize + 2);
        let label_rows = self.marks.len().min(LABEL_ROWS) as i32;
        let mut chart = ChartBuilder::on(canvas)
            .margin_top(self.heading_px() + label_rows * ROW_PX)
            .margin_right(20)
            .x_label_area_size(42)
            .y_label_area_size(60)
            .build_cartesian_2d(self.x.start..self.x.end.max(self.x.start + 1.0), 0.0..top)?;
        (chart.configure_mesh().disable_x_mesh().max_light_lines(0))
            .bold_line_style(GRID)
            .axis_style(GRID)
            .label_style(text(&MUTED))
            .x_desc(self.x_name)
            .x_labels(x_ticks)
            .y_labels(7)
            .x_label_formatter(&tick)
            .y_label_formatter(&tick)
            .draw()?;
        self.draw_marks(canvas, &chart)?;
        for (Series { points, .. }, colour) in self.series.iter().zip(LINES).rev() {
            for unbroken in points.split(|point| point.1.is_none()).filter(|it| !it.is_empty()) {
                let line = unbroken.iter().filter_map(|&(x, y)| Some((x, y?)));
                let dot_px = if unbroken.len() == 1 { 2 } else { 0 };
                let style = colour.filled().stroke_width(2);
                chart.draw_series(LineSeries::new(line, style).point_size(dot_px))?;
            }
        }
        canvas.present()
    }

    /// A narrow plot's legend has a row of its own.
    fn heading_px(&self) -> i32 {
        HEADING_PX + if self.size_px.0 <= NARROW_PX.0 { ROW_PX + 4 } else { 0 }
    }

    fn draw_heading(&self, canvas: &Canvas) -> Drawn {
        let title = (FONT, 19, FontStyle::Bold).into_font().color(&INK);
        canvas.draw_text(&self.title, &title.pos(Pos::new(HPos::Left, VPos::Center)), (2, 14))?;
        let (mut x, y) = (self.size_px.0 as i32, self.heading_px() - 22);
        for (series, colour) in self.series.iter().zip(LINES).rev() {
            x -= width_px(series.name) + 36;
            canvas.draw(&Rectangle::new([(x, y - 2), (x + 16, y + 2)], colour.filled()))?;
            canvas.draw_text(series.name, &label(&INK), (x + 21, y))?;
        }
        Ok(())
    }

    /// Every mark gets a line, and a label if a row has room for it.
    fn draw_marks(&self, canvas: &Canvas, chart: &Chart) -> Drawn {
        let (_, plot_y) = chart.plotting_area().get_pixel_range();
        let (mut free_from, mut last_line) = ([0; LABEL_ROWS], None);
        for mark in &self.marks {
            let colour = if mark.is_harm { &HARM } else { &RELIEF };
            let (x, width) = (chart.backend_coord(&(mark.x, 0.0)).0, width_px(&mark.label));
            let left = (x + 4).min(self.size_px.0 as i32 - width);
            let mut top = plot_y.start;
            if let Some(row) = free_from.iter().position(|&free| free <= left) {
                free_from[row] = left + width + 8;
                top = self.heading_px() + row as i32 * ROW_PX;
                canvas.draw_text(&mark.label, &label(colour), (left, top + ROW_PX / 2))?;
            } else if last_line == Some(x) {
                continue;
            }
            last_line = Some(x);
            canvas.draw(&PathElement::new([(x, top), (x, plot_y.end)], colour.mix(0.55)))?;
        }
        Ok(())
    }
}

impl Render for Plot {
    fn render(&self) -> Markup {
        // Shrinking the wide drawing would make its text too small for a phone.
        let narrow = Self { size_px: NARROW_PX, ..self.clone() };
        // `plotters` escapes the text in its drawings.
        html! { figure role="img" aria-label=(self.title) {
            .on-wide { (PreEscaped(self.svg())) }
            .on-narrow { (PreEscaped(narrow.svg())) }
        } }
    }
}

fn text(colour: &RGBColor) -> TextStyle<'static> {
    // `plotters` shrinks every font by this much.
    (FONT, TEXT_PX * 1.24).into_font().color(colour)
}

fn label(colour: &RGBColor) -> TextStyle<'static> {
    text(colour).pos(Pos::new(HPos::Left, VPos::Center))
}

fn width_px(text: &str) -> i32 {
    text.chars().count() as i32 * LETTER_PX
}

fn tick(value: &f64) -> String {
    // Adding zero turns -0 into 0.
    let rounded = (value * 100.0).round() / 100.0 + 0.0;
    if rounded >= 1000.0 { grouped(rounded as u64) } else { rounded.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plot(points: Vec<(f64, Option<f64>)>, marks: Vec<Mark>) -> String {
        let series = vec![Series { name: "p99", points }];
        Plot { title: "Wait".into(), x_name: "s", x: 0.0..9.0, series, marks, size_px: (900, 300) }
            .svg()
    }

    #[test]
    fn a_label_stays_text_and_any_number_of_marks_makes_a_small_file() {
        let mark = |at| Mark { x: f64::from(at) / 1e4, label: "<script>".into(), is_harm: true };
        let svg = plot(vec![], (0..90_000).map(mark).collect());
        assert!(svg.contains("&lt;script&gt;") && !svg.contains("<script"));
        assert!(svg.len() < 150_000, "{}", svg.len());
    }

    #[test]
    fn a_value_between_two_gaps_is_still_seen() {
        let dots = |points| plot(points, vec![]).matches("<circle").count();
        assert_eq!(dots(vec![(1.0, None), (2.0, Some(5.0)), (3.0, None)]), 1);
        assert_eq!(dots(vec![(1.0, Some(4.0)), (2.0, Some(5.0))]), 0);
    }
}
