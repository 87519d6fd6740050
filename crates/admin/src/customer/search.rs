//! Asking the relay that a support code names.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use tallyfern_wire::RelayId;
use tallyfern_wire::support::{Hints, SupportCode};

use super::{CodeAnswer, Customer};
use crate::Network;

/// All that a code shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Case {
    /// None is set unless a relay has proved the code.
    pub hints: Hints,
    pub finding: CaseFinding,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CaseFinding {
    Found(Box<Customer>),
    /// Her relay has no leader that serves.
    RelayDown(RelayId),
    /// The list of nodes has no relay that the code could name.
    RelayUnlisted,
    TooManyGuesses,
    Unknown,
}

impl Network {
    /// It asks only the code's relay, and waits for no follower once the leader has answered.
    pub async fn find_customer(&self, code: SupportCode) -> Case {
        let (mut finding, mut hints) = (CaseFinding::RelayUnlisted, Hints::default());
        for (relay, replicas) in self.relays.iter().filter(|it| code.may_be_for(it.0)) {
            let mut asked =
                FuturesUnordered::from_iter(replicas.iter().map(|it| it.1.customer(code)));
            let mut answers = Vec::new();
            while let Some(answer) = asked.next().await {
                match answer {
                    Ok(CodeAnswer::Found(it)) => {
                        return Case { hints: code.hints(), finding: CaseFinding::Found(it) };
                    }
                    other => answers.extend(other),
                }
            }
            if answers.contains(&CodeAnswer::NotServing) {
                hints = code.hints();
            }
            finding = match finding {
                CaseFinding::RelayDown(_) | CaseFinding::TooManyGuesses => continue,
                _ if answers.contains(&CodeAnswer::TooManyGuesses) => CaseFinding::TooManyGuesses,
                _ if answers.is_empty() || answers.contains(&CodeAnswer::NotServing) => {
                    CaseFinding::RelayDown(*relay)
                }
                _ => CaseFinding::Unknown,
            };
        }
        Case { hints, finding }
    }
}
