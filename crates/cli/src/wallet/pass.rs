//! `pass`.

use serde::Serialize;
use tallyfern_wallet::{OwnPass, Wallet};
use tallyfern_wire::Amount;

use super::Printer;
use super::line::Line;

#[derive(Serialize)]
pub struct PassLine {
    wallet: String,
    is_required: bool,
    pass: Option<OwnPass>,
}

impl PassLine {
    pub fn in_words(&self, money: impl Fn(Amount) -> String) -> String {
        let standing = match &self.pass {
            None if self.is_required => "The network requires a pass, and no relay has told of one.".into(),
            None => "The network requires no pass.".into(),
            Some(OwnPass { is_suspended: true, .. }) => {
                "The operator has suspended it. It can collect what is held for it, withdraw, close \
                 and leave."
                    .into()
            }
            Some(it) => format!(
                "Its tier is {}: up to {} a payment, {} a day, and a balance of {}.\n\
                 It paid {} in the day before its last sync began.",
                it.tier,
                money(it.payment_limit),
                money(it.day_limit),
                money(it.balance_limit),
                money(it.spent)
            ),
        };
        format!("This wallet's id is {}\n{standing}", self.wallet)
    }
}

pub fn show(wallet: &Wallet, printer: &Printer) -> anyhow::Result<()> {
    let (is_required, pass) = (wallet.directory().pass_rules().is_some(), wallet.pass());
    printer.line(&Line::Pass(PassLine { wallet: wallet.id().to_string(), is_required, pass }));
    Ok(())
}
