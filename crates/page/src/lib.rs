//! Self-contained HTML pages. `maud` escapes every string that goes into one.

mod plot;

use maud::{DOCTYPE, Markup, PreEscaped, Render, html};

pub use plot::{Mark, Plot, Series};

/// A value's colour. Words always say the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tone {
    #[default]
    Plain,
    Good,
    Warning,
    Bad,
}

impl Tone {
    pub fn bad_if(is_bad: bool) -> Self {
        if is_bad { Self::Bad } else { Self::Plain }
    }
}

/// As a CSS class.
impl Render for Tone {
    fn render_to(&self, buffer: &mut String) {
        buffer.push_str(match self {
            Self::Plain => "plain",
            Self::Good => "good",
            Self::Warning => "warning",
            Self::Bad => "bad",
        });
    }
}

/// A whole page, which asks for no other file unless `head` does.
pub fn document(title: &str, head: Markup, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Tallyfern " (title) }
                link rel="icon" href="data:,";
                style { (PreEscaped(include_str!("style.css"))) }
                (head)
            }
            body { (body) }
        }
    };
    page.into_string()
}

pub fn banner(title: &str, tone: Tone, verdict: &str, detail: impl Render) -> Markup {
    html! {
        header {
            h1 { span.brand { "Tallyfern" } " " (title) }
            span.pill.(tone) #verdict { (verdict) }
            p.note { (detail) }
        }
    }
}

/// One headline number.
pub fn tile(name: &str, tone: Tone, value: &str, detail: &str) -> Markup {
    html! { .tile.(tone) { h3 { (name) } strong { (value) } p.note { (detail) } } }
}

/// A table that scrolls sideways where the screen is too narrow for it.
pub fn table(columns: &[&str], rows: Markup) -> Markup {
    html! {
        .scroll { table {
            thead { tr { @for column in columns { th { (column) } } } }
            tbody { (rows) }
        } }
    }
}

/// With commas between thousands.
pub fn grouped(number: u64) -> String {
    let digits = number.to_string();
    let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    groups.collect::<Vec<_>>().join(",")
}

/// "1 relay", "2,000 relays".
pub fn count(number: impl Into<u64>, thing: &str) -> String {
    let number = number.into();
    format!("{} {thing}{}", grouped(number), if number == 1 { "" } else { "s" })
}

/// "0.5", "12.0", "3,000".
pub fn rate(per_s: f64) -> String {
    if per_s < 99.95 { format!("{per_s:.1}") } else { grouped(per_s.round() as u64) }
}

/// "850 ms", "1.62 s", "12.3 s".
pub fn wait(ms: f64) -> String {
    match ms {
        ..999.5 => format!("{ms:.0} ms"),
        ..9995.0 => format!("{:.2} s", ms / 1000.0),
        _ => format!("{:.1} s", ms / 1000.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_grouped_from_the_right_and_waits_keep_three_digits() {
        assert_eq!([0, 999, 1000, 12_345_678].map(grouped), ["0", "999", "1,000", "12,345,678"]);
        assert_eq!([999.4, 999.6, 9999.0].map(wait), ["999 ms", "1.00 s", "10.0 s"]);
    }
}
