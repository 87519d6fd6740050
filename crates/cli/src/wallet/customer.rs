//! `pass` and `support-code`: the wallet as its operator's customer.

use serde::Serialize;
use tallyfern_wallet::phone::support_code;
use tallyfern_wallet::{OwnPass, Wallet};
use tallyfern_wire::Amount;

use super::Printer;
use super::line::Line;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum CustomerLine {
    Pass { wallet: String, is_required: bool, pass: Option<OwnPass> },
    SupportCode { code: String },
}

impl CustomerLine {
    pub fn in_words(&self, money: impl Fn(Amount) -> String) -> String {
        let (wallet, is_required, pass) = match self {
            Self::Pass { wallet, is_required, pass } => (wallet, *is_required, pass),
            Self::SupportCode { code } => return code.clone(),
        };
        let standing = match pass {
            None if is_required => "The network requires a pass, and no relay has told of one.".into(),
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
        format!("This wallet's id is {wallet}\n{standing}")
    }
}

pub fn show_pass(wallet: &Wallet, printer: &Printer) -> anyhow::Result<()> {
    let (is_required, pass) = (wallet.directory().pass_rules().is_some(), wallet.pass());
    let line = CustomerLine::Pass { wallet: wallet.id().to_string(), is_required, pass };
    printer.line(&Line::Customer(line));
    Ok(())
}

pub fn show_support_code(wallet: &Wallet, printer: &Printer) -> anyhow::Result<()> {
    printer.line(&Line::Customer(CustomerLine::SupportCode { code: support_code(wallet) }));
    Ok(())
}
