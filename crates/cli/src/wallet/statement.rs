//! `statement` and `backup`.

use std::path::Path;

use anyhow::{Context, ensure};
use clap::Args;
use tallyfern_serve::Office;
use tallyfern_serve::payments::name_lines;
use tallyfern_wallet::phone::text::quoted;
use tallyfern_wallet::phone::{Period, Statement, StatementLine, Store, Subtotal};
use tallyfern_wire::currency::{Currency, shown};

use super::Printer;
use super::handover::write_whole;
use super::line::Line;
use super::stall::StallLine;

#[derive(Args)]
#[group(id = "statement")]
#[command(after_help = "Examples:
  tallyfern wallet statement
  tallyfern wallet statement --from 2027-01-01 --to 2027-01-31 --zone Africa/Nairobi --csv > january.csv")]
pub struct Options {
    /// The first day [default: the last]
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// The last day [default: today]
    #[arg(long, value_name = "DATE")]
    to: Option<String>,
    /// Such as Africa/Nairobi or +03:00 [default: this device's]
    #[arg(long, allow_hyphen_values = true)]
    zone: Option<String>,
    // Off, as people read the output. It is for spreadsheets (journal 2802).
    /// Print it as CSV.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

pub fn print(store: &Store, options: &Options, printer: &Printer) -> anyhow::Result<()> {
    let [from, to, zone] = [&options.from, &options.to, &options.zone].map(Option::as_deref);
    let mut statement = store.statement(&Period::as_of(store.date_ms()?, from, to, zone)?)?;
    if Office::exists(store) {
        // The figures must stay readable whatever is wrong with the office.
        let named = Office::open_to_read(store).and_then(|it| name_lines(&it, &mut statement));
        named.unwrap_or_else(|it| printer.warn(format_args!("warning: keys are left out: {it}")));
    }
    match options.csv {
        true => printer.text(statement.to_csv(printer.currency()).trim_end()),
        false => printer.line(&Line::Stall(StallLine::Statement(statement.into()))),
    }
    Ok(())
}

pub fn in_words(statement: &Statement, currency: Option<&Currency>) -> String {
    let money = |it: i64| {
        format!("{}{}", if it < 0 { "-" } else { "" }, shown(it.unsigned_abs(), currency))
    };
    let totals = |it: &Subtotal| {
        let [money_in, money_out, fees] = [it.money_in, it.money_out, it.fees].map(money);
        format!("{money_in} in, {money_out} out, {fees} in fees")
    };
    let row = |[time, status, amount, fee, balance, rest]: [&str; 6]| {
        let row =
            format!("{time:<10}  {status:<24}  {amount:>17}  {fee:>11}  {balance:>17}  {rest}");
        row.trim_end().to_owned()
    };
    let line = |it: &StatementLine| {
        let clock = it.time[it.day().len()..].get(1..9).unwrap_or_default();
        let status =
            if it.is_revision { format!("{} (earlier)", it.status) } else { it.status.clone() };
        let fee = if it.fee == 0 { String::new() } else { money(it.fee) };
        let memo = if it.memo.is_empty() { String::new() } else { quoted(&it.memo) };
        let key = it.key.as_ref().or(it.batch.as_ref()).map(|key| format!("  {key}"));
        let name =
            it.name.as_ref().filter(|it| !it.is_empty()).map(|it| format!(" {}", quoted(it)));
        let [reference, key, name] =
            [it.reference.clone(), key, name].map(Option::unwrap_or_default);
        let rest = format!("{reference}  {memo}{key}{name}");
        row([clock, &status, &money(it.amount), &fee, &money(it.balance), &rest])
    };
    let Statement { zone, total: total @ Subtotal { first_day, last_day, .. }, .. } = statement;
    let mut page = vec![
        format!("Statement from {first_day} to {last_day}, in the time zone {zone}"),
        format!("Opening balance: {}", money(total.opening)),
    ];
    for (day, lines) in statement.by_day() {
        page.push(String::new());
        page.push(row([
            &day.first_day,
            "status",
            "amount",
            "fee",
            "balance",
            "reference and memo",
        ]));
        page.extend(lines.iter().map(line));
        page.push(format!("That day: {}", totals(day)));
    }
    page.push(format!("\nIn all: {}\nClosing balance: {}", totals(total), money(total.closing)));
    if let Some(warning) = statement.warning() {
        page.push(format!("\nWarning: {warning}"));
        page.extend(statement.unplaced.iter().map(line));
    }
    page.join("\n")
}

pub fn back_up(store: &Store, file: &Path, printer: &Printer) -> anyhow::Result<()> {
    ensure!(
        file.extension().is_some_and(|it| it == "history"),
        "the file's name must end in .history, so that it replaces no other file"
    );
    write_whole(file, &store.backup()?)
        .with_context(|| format!("cannot write {}", file.display()))?;
    printer.line(&Line::Stall(StallLine::Backup { file: file.display().to_string() }));
    Ok(())
}
