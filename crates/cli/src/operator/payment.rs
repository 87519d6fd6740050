//! `payment`: where is it?

use std::process::ExitCode;

use clap::Args;
use tallyfern_admin::{Ended, Ending, Findings, Incoming, Outgoing, Sighting};
use tallyfern_wire::currency::shown;
use tallyfern_wire::{Amount, Reference, RelayId};

use super::{Target, block_on};
use crate::terminal::{harmless, money, say};

#[derive(Args)]
#[command(after_help = "Example:\n  tallyfern payment 3f9a-07c2-55e1-b0d4\n\n\
    Exit codes: 0 if a relay knows it, 1 if none does, 2 if it cannot ask.")]
pub struct Options {
    /// As either wallet's history shows it. The payment's whole hash will do too.
    #[arg(required = true)]
    reference: Vec<String>,
    #[command(flatten)]
    target: Target,
    // Off, as people read the output. It gives programs fixed fields: use it in scripts. The gain
    // was not measured; journal 160 covers the command.
    /// Print what the relays said, as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(Options { reference, target, json }: &Options) -> anyhow::Result<ExitCode> {
    // One that was read out over the phone is typed with spaces.
    let reference: Reference = reference.concat().parse()?;
    let network = target.network()?;
    let findings = block_on(async { Ok(network.find_payment(reference).await) })?;
    say(if *json { serde_json::to_string(&findings)? } else { page(reference, &findings) })?;
    Ok(match findings.payer_relay {
        Some(_) => ExitCode::SUCCESS,
        None if !findings.lacks_old_receipts
            && findings.leaderless.is_empty()
            && findings.unlisted.is_empty() =>
        {
            ExitCode::FAILURE
        }
        None => ExitCode::from(2),
    })
}

fn page(reference: Reference, findings: &Findings) -> String {
    let mut lines = vec![format!("Payment {reference} {}", story(findings))];
    let sum = |amount| shown(amount, findings.currency.as_ref());
    let terms = findings.outgoing.map(|it| (it.amount, it.cutoff));
    let terms = terms.or(findings.incoming.map(|it| (it.amount, it.cutoff)));
    let amount = findings.ended.and_then(|it| it.amount).or(terms.map(|(amount, _)| amount));
    lines.extend(amount.map(|amount| format!("  amount   {}", sum(amount))));
    let delivered = findings.ended.filter(|it| it.ending == Ending::Delivered);
    lines.extend(delivered.and_then(|it| it.fee).map(|fee| format!("  fee      {}", sum(fee))));
    let side = |name, relay: Option<RelayId>, is_online: Option<bool>| {
        let phone = is_online.map_or("", |is| if is { ", online" } else { ", offline" });
        relay.map(|relay| format!("  {name}    at {relay}{phone}"))
    };
    lines.extend(side("payer", findings.payer_relay, findings.outgoing.map(|it| it.is_online)));
    lines.extend(side("payee", findings.payee_relay, findings.incoming.map(|it| it.is_online)));
    if let (Some((_, cutoff)), Some(height), None) = (terms, findings.height, findings.ended) {
        let left = money(cutoff.saturating_sub(height).into());
        lines.push(format!("  cutoff   block {cutoff}, in {left} blocks; it is refunded if it is not collected by then"));
    }
    if findings.ended.is_none() && findings.outgoing.is_none() {
        let leaderless = findings.leaderless.iter().map(|it| match findings.halted.contains(it) {
            true => format!(
                "{it} has halted, as its disks are old or it is abandoned, and may have had it."
            ),
            false => format!("{it} has no leader that answers, and may have it."),
        });
        lines.extend(leaderless);
        let unlisted = findings.unlisted.iter();
        lines.extend(unlisted.map(|it| format!("{it} was not asked, and may have it.")));
        let stopped = findings.stopped.iter();
        lines.extend(stopped.map(|it| format!("{it} has been stopped, and may have had it.")));
        if findings.lacks_old_receipts
            || (!findings.silent.is_empty() && !findings.leaderless.is_empty())
        {
            lines.push(format!(
                "These did not answer, and may have its receipt: {}.",
                harmless(&findings.silent.join(", "))
            ));
        }
    }
    lines.join("\n")
}

fn story(findings: &Findings) -> String {
    if let Some(ended) = findings.ended {
        return ending(ended, findings);
    }
    let (outgoing, incoming) =
        (findings.outgoing.map(|it| it.stage), findings.incoming.map(|it| it.stage));
    let payee_is_online = findings.incoming.is_some_and(|it| it.is_online);
    match (outgoing, incoming) {
        (_, Some(Incoming::Delivered)) => "was delivered. The payee's wallet shows it at its next sync.",
        (_, Some(Incoming::Refunded)) => "was refunded. The payee's wallet hands it back at its next sync.",
        (Some(Outgoing::Offered), _) => "is not saved yet. The payer's wallet must sync again.",
        (_, Some(Incoming::Claimed)) => "has been collected, and the payer's relay has yet to confirm that.",
        (Some(Outgoing::Forwarded), _) | (_, Some(Incoming::Claiming)) => "is being collected. If that lasts, the payee's wallet must sync again.",
        (_, Some(Incoming::Declined)) => "was turned down by the payee's wallet, and will be refunded.",
        (None, Some(Incoming::Waiting)) => "is in the payee's mailbox, but the payer's relay does not confirm that it still holds it.",
        (_, Some(Incoming::Waiting)) if payee_is_online => "is held, and the payee is online. If that lasts, a relay lacks funds or a link: see `tallyfern status`.",
        (_, Some(Incoming::Waiting)) => "is held, and waits for the payee's wallet to sync.",
        (Some(Outgoing::Unannounced), None) => "is held, and the payee's relay has not taken word of it yet: see `tallyfern status`.",
        (Some(_), None) => "is held, and the payee's relay does not show it: it is down, or the payee has turned the payment down.",
        (None, None) if findings.leaderless.iter().any(|it| !findings.halted.contains(it)) => "cannot be looked up while a relay is down: see `tallyfern status`.",
        (None, None) if !findings.leaderless.is_empty() => "is not known to any relay that serves, and one that has halted cannot be searched. Ask the payer's wallet, after a sync.",
        (None, None) if !findings.unlisted.is_empty() => "cannot be looked up with an old list of nodes: get the present nodes.toml.",
        (None, None) if !findings.stopped.is_empty() => "is not known to any relay that still runs. The payer's wallet can tell, after a sync.",
        (None, None) => "is not known to any relay that answered. It may be mistyped, be still in the payer's outbox, have been rejected, or have ended long ago. The payer's wallet can tell, after a sync.",
    }
    .into()
}

fn ending(Ended { ending, height, .. }: Ended<Option<Amount>>, findings: &Findings) -> String {
    let what = match ending {
        Ending::Delivered => format!("was delivered at block {height}."),
        Ending::Refunded => format!("was refunded at block {height}, with its fee."),
        Ending::RefundedInDoubt => format!(
            "was refunded at block {height}, with its fee. If the payee's wallet shows it as pending, that will lapse."
        ),
        Ending::NeverSaved => {
            format!("was never saved, and was given up at block {height}. No money moved.")
        }
    };
    let is_payee_untold = matches!(
        findings.incoming,
        Some(Sighting { stage: Incoming::Claimed | Incoming::Delivered, .. })
    );
    match (findings.outgoing.is_some(), is_payee_untold) {
        (true, true) => what + " Each wallet shows that once it has synced.",
        (true, false) => what + " The payer's wallet shows that once it has synced.",
        (false, true) => what + " The payee's wallet shows that once it has synced.",
        (false, false) => what,
    }
}
