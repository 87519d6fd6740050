//! `books`: what the relays have earned, spent and lost, and where their money is.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::ensure;
use clap::Args;
use serde::Serialize;
use tallyfern_admin::{Books, DAY_SECONDS, Day, Flows, Money};
use tallyfern_wire::{Amount, Height, RelayId};

use super::{Target, block_on};
use crate::arguments;
use crate::terminal::{harmless, money, say, warn};

#[derive(Args)]
#[command(after_help = "Example:\n  tallyfern books --from 2027-01-01 --to 2027-01-31 --csv\n\n\
    Amounts are in the smallest unit, and days are in UTC.\n\
    Exit codes: 0 if the books reconcile, 1 if they do not, 2 if a relay cannot be asked.")]
pub struct Options {
    /// Such as relay-1 [default: all that run]
    #[arg(value_name = "RELAY", value_parser = arguments::relay)]
    relays: Vec<u16>,
    /// The period's first day [default: the books' first]
    #[arg(long, value_name = "DATE", value_parser = day)]
    from: Option<Day>,
    /// Its last day [default: today]
    #[arg(long, value_name = "DATE", value_parser = day)]
    to: Option<Day>,
    #[command(flatten)]
    target: Target,
    // Both are off, as people read the output. They are for spreadsheets and scripts (journal 2661).
    /// Print a row for each relay.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print a JSON object for each relay.
    #[arg(long)]
    json: bool,
}

fn day(text: &str) -> Result<Day, &'static str> {
    let midnight = humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
    let since = midnight.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    since.map(|it| (it.as_secs() / DAY_SECONDS) as Day).ok_or("a date looks like 2027-01-31")
}

type Lines = Vec<(&'static str, Money)>;

const SECTIONS: [&str; 3] = ["THE PERIOD", "HELD NOW", "RECONCILIATION"];

struct Statement {
    relay: RelayId,
    height: Height,
    sections: [Lines; 3],
}

impl Statement {
    fn new(relay: RelayId, books: &Books, from: Day, to: Day) -> Self {
        let opening = books.days.range(..from).map(|it| *it.1).sum::<Flows>().net();
        let flows: Flows = books.days.range(from..=to).map(|it| *it.1).sum();
        let period = [
            &[("opening_balance", opening)],
            &flows.lines()[..],
            &[("closing_balance", opening + flows.net())],
        ];
        let held = [
            &books.holdings.lines()[..],
            &[("total_held", books.holdings.total()), ("withdrawable", books.withdrawable.into())],
        ];
        let reconciliation = vec![
            ("balance_now", books.totals().net()),
            ("difference", books.difference()),
            ("missing_on_chain", books.missing_on_chain),
        ];
        Self {
            relay,
            height: books.height,
            sections: [period.concat(), held.concat(), reconciliation],
        }
    }

    fn json(&self) -> serde_json::Result<String> {
        #[derive(Serialize)]
        struct Object {
            relay: RelayId,
            height: Height,
            period: BTreeMap<&'static str, Money>,
            held: BTreeMap<&'static str, Money>,
            reconciliation: BTreeMap<&'static str, Money>,
        }
        let [period, held, reconciliation] = self.sections.clone().map(BTreeMap::from_iter);
        serde_json::to_string(&Object {
            relay: self.relay,
            height: self.height,
            period,
            held,
            reconciliation,
        })
    }
}

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let (from, to) = (options.from.unwrap_or(0), options.to.unwrap_or(Day::MAX));
    ensure!(from <= to, "--from is after --to");
    let network = options.target.network()?;
    let mut relays = Vec::from_iter(options.relays.iter().copied().map(RelayId));
    if relays.is_empty() {
        relays.extend(network.relays.iter().map(|it| it.0));
    }
    let (mut statements, mut problems, mut code) = (Vec::new(), Vec::new(), 0);
    let height = block_on(async { Ok(network.height().await) })?;
    for relay in relays {
        match block_on(network.books(relay, height)) {
            Ok(books) => {
                statements.push(Statement::new(relay, &books, from, to));
                if books.height < height {
                    problems.push(format!(
                        "the books of {relay} end at block {}, and the chain is at {height}",
                        books.height
                    ));
                    code = 2;
                }
                if !books.reconcile() {
                    let (difference, missing) =
                        (signed(books.difference()), signed(books.missing_on_chain));
                    problems.push(format!("the books of {relay} do not reconcile: the difference is {difference}, and the chain lacks {missing}"));
                    code = code.max(1);
                }
                if books.is_from_minority {
                    problems.push(format!(
                        "too few replicas of {relay} answer, and the others may have later books"
                    ));
                    code = code.max(if books.reconcile() { 2 } else { 1 });
                }
            }
            Err(error) => {
                problems.push(format!("{error:#}"));
                code = 2;
            }
        }
    }
    match &statements[..] {
        [] => {}
        all if options.json => all.iter().try_for_each(|it| anyhow::Ok(say(it.json()?)?))?,
        all => say(if options.csv { csv(all) } else { page(all) })?,
    }
    problems.iter().for_each(|it| warn(format_args!("error: {}", harmless(it))));
    Ok(ExitCode::from(code))
}

fn csv(statements: &[Statement]) -> String {
    let names = statements[0].sections.iter().flatten().map(|(name, _)| format!(",{name}"));
    let row = |it: &Statement| {
        let amounts = it.sections.iter().flatten().map(|(_, amount)| format!(",{amount}"));
        format!("\n{},{}{}", it.relay, it.height, String::from_iter(amounts))
    };
    ["relay,height".into()].into_iter().chain(names).chain(statements.iter().map(row)).collect()
}

fn page(statements: &[Statement]) -> String {
    let row = |name: &str, cell: &dyn Fn(&Statement) -> String| {
        format!(
            "{name:24}{}\n",
            String::from_iter(statements.iter().map(|it| format!(" {:>21}", cell(it))))
        )
    };
    let section = |(at, title)| {
        let lines =
            statements[0].sections[at as usize].iter().enumerate().map(|(line, (name, _))| {
                row(&name.replace('_', " "), &|it| signed(it.sections[at as usize][line].1))
            });
        row(title, &|it| it.relay.to_string()) + &String::from_iter(lines)
    };
    Vec::from_iter((0u8..).zip(SECTIONS).map(section)).join("\n").trim_end().into()
}

fn signed(amount: Money) -> String {
    let sign = if amount < 0 { "-" } else { "" };
    Amount::try_from(amount.unsigned_abs())
        .map_or(amount.to_string(), |it| format!("{sign}{}", money(it)))
}
