//! The page on which support types a customer's code.

use maud::{Markup, PreEscaped, html};
use tallyfern_admin::Explanation;
use tallyfern_page::{Tone, banner, document};

/// `answer` is `None` until a code has been typed.
pub fn support(typed: &str, answer: Option<Result<Explanation, String>>) -> String {
    let head = html! { style { (PreEscaped(include_str!("style.css"))) } };
    let body = html! { main {
        (banner("support", Tone::Plain, "Where is my money?", html! { a href="." { "Back to the network" } }))
        section { form action="support" {
            label for="code" { "The 16 digits that her wallet shows " }
            input #code name="code" value=(typed) size="24" inputmode="numeric" autocomplete="off" autofocus;
            " " button { "Look up" }
        } }
        @match answer {
            None => {}
            Some(Err(cause)) => p.bad #summary role="alert" { (super::with_code(&cause)) },
            Some(Ok(explanation)) => (explained(&explanation)),
        }
    } };
    document("support", head, body)
}

fn explained(Explanation { summary, sections }: &Explanation) -> Markup {
    html! {
        p #summary role="status" { (super::with_code(summary)) }
        @for section in sections { section {
            h2 { (section.title) }
            ul { @for line in &section.lines { li { (super::with_code(line)) } } }
        } }
    }
}
