//! The part of `policy` that is about passes.

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{Currency, TypedAmount, shown};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::pass::Tier;
use tallyfern_wire::policy::Policy;

use super::{headings, table};
use crate::arguments::amount;
use crate::terminal::harmless;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Switch {
    On,
    Off,
}

#[derive(Args)]
pub struct PassOptions {
    /// Make a tier of passes, or change its limits. Earlier customers get the first that was made.
    #[arg(long, value_name = "NAME")]
    tier: Option<String>,
    /// The largest payment in that tier.
    #[arg(long, value_name = "AMOUNT", requires = "tier", value_parser = amount)]
    payment: Option<TypedAmount>,
    /// The most that a wallet in that tier pays within a day.
    #[arg(long, value_name = "AMOUNT", requires = "tier", value_parser = amount)]
    day: Option<TypedAmount>,
    /// The most that a wallet in that tier may have.
    #[arg(long, value_name = "AMOUNT", requires = "tier", value_parser = amount)]
    balance: Option<TypedAmount>,
    // Off, as it needs a registrar, and an operator who checks its customers. It limits and suspends
    // them, and keeps strangers out: turn it on for a licensed service (journal 9440).
    /// Whether a channel needs a pass from the registrar.
    #[arg(long)]
    passes: Option<Switch>,
}

impl PassOptions {
    pub fn change(&self, policy: &mut Policy, currency: Option<&Currency>) -> anyhow::Result<()> {
        let rules = &mut policy.passes;
        if let Some(name) = &self.tier {
            let old = rules.place_of(name).ok().map(|it| &rules.tiers()[usize::from(it)]);
            let limit = |typed: &Option<TypedAmount>, kept: fn(&Tier) -> Amount| {
                let typed = typed.as_ref().map(|it| it.worth(currency)).transpose()?;
                typed.or(old.map(kept)).context("a new tier needs --payment, --day and --balance")
            };
            let tier = Tier {
                name: name.clone(),
                payment: limit(&self.payment, |it| it.payment)?,
                day: limit(&self.day, |it| it.day)?,
                balance: limit(&self.balance, |it| it.balance)?,
            };
            rules.set_tier(tier)?;
        }
        self.passes.map(|it| rules.require(it == Switch::On)).transpose()?;
        ensure!(
            self.passes != Some(Switch::On) || policy.registrar.is_some(),
            "passes need a registrar: give its code with --registrar"
        );
        Ok(())
    }
}

pub fn in_words(directory: &Directory) -> String {
    let Policy { passes, registrar, .. } = directory.policy();
    let state = match (passes.are_required(), registrar) {
        (false, _) => "A channel needs no pass.",
        (true, Some(_)) => "A channel needs a pass.",
        (true, None) => "A channel needs a pass, and no new wallet gets one without a registrar.",
    };
    let row = |it: &Tier| {
        let limits =
            [it.payment, it.day, it.balance].map(|it| shown(it, directory.currency.as_ref()));
        Vec::from_iter([harmless(&it.name).to_string()].into_iter().chain(limits))
    };
    let rows =
        [headings("tier|payment|day|balance")].into_iter().chain(passes.tiers().iter().map(row));
    if passes.tiers().is_empty() { state.into() } else { format!("{state}\n{}", table(rows)) }
}
