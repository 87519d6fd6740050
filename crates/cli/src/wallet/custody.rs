//! What the wallet commands print about restores, handovers and read-only files.

use std::fmt;

use serde::Serialize;
use tallyfern_wallet::ReadOnly;

const TAKE_OVER: &str = "give this wallet's words to `tallyfern wallet restore`, which closes the \
    channel and opens another";

/// Follows the cause.
pub fn read_only_advice(cause: ReadOnly) -> String {
    let advice = match cause {
        ReadOnly::Copy => {
            "Use the original, on the device and with the $TALLYFERN_MARKS that it had"
        }
        ReadOnly::Outdated => "Use the newest copy",
        ReadOnly::Superseded => "Use that phone",
        ReadOnly::HandedOver => "Use that phone, and repeat `hand-over` if it lacks the estate",
        ReadOnly::Awaiting => {
            "Run `hand-over` there with the code that `heir` shows, and then `inherit` here"
        }
    };
    format!("It is read-only. {advice}. If that is lost, {TAKE_OVER}.")
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Custody {
    Restoring,
    Heir {
        code: String,
        #[serde(skip)]
        qr: Option<String>,
    },
    HandingOver,
    HandedOver,
    Estate {
        file: String,
    },
    Inherited,
    Restored {
        found: bool,
    },
}

impl fmt::Display for Custody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Restoring => write!(
                f,
                "A restore closes the wallet's channel and opens another. Every other copy of the \
                 wallet turns read-only.\nAsking the relays for this wallet..."
            ),
            Self::Restored { found: true } => {
                write!(
                    f,
                    "Found it. Closing the old channel and opening the next takes a few blocks..."
                )
            }
            Self::Restored { found: false } => {
                write!(f, "No relay that answered knows this wallet.")
            }
            Self::Heir { code, qr } => {
                qr.iter().try_for_each(|qr| writeln!(f, "{qr}"))?;
                f.write_str(code)
            }
            Self::HandingOver => write!(f, "Handing over takes a few blocks..."),
            Self::HandedOver => write!(f, "This wallet is handed over, and is now read-only."),
            Self::Estate { file } => write!(
                f,
                "Take {file} to the new phone, and give it to `tallyfern wallet inherit` there."
            ),
            Self::Inherited => write!(f, "The wallet is now on this phone."),
        }
    }
}
