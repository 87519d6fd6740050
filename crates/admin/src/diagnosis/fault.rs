//! The kinds of fault: who suffers from each, and what an operator does about it.

use serde::Serialize;

/// In the order in which they are shown: each can be the cause of later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    ChainLacksBlocks,
    SiteDown,
    HostDown,
    StoresLost,
    ChainDown,
    Breach,
    MissedPenalty,
    OldDisks,
    RecordsLost,
    ForeignDisk,
    NeededNodeDown,
    TowerOfAnotherChain,
    NodeUnwell,
    CatchingUp,
    RelayDown,
    StoresMayBeLost,
    StoresUnseen,
    GroupDown,
    NodeDown,
    EndedRelayDown,
    SlowDisk,
    Summons,
    LinkDown,
    ChainFilling,
    Rejecting,
    ShortOfFunds,
    PastLossBound,
    PhonesWaiting,
    Unpaid,
    QuotaFilling,
    RelayTooLarge,
    NoPushes,
    NoSlack,
    SmallGroup,
    OutOfDate,
    WithoutChain,
}

/// With more nodes to start, the command names none, and so starts all.
const MOST_NAMED: usize = 6;
const START_REPLICAS: &str = "Never empty two of its replicas: the third may lack the last payments. Start them with their own disks.";

impl Fault {
    /// Whether users wait, or money is at risk, now.
    pub(super) fn is_urgent(self, lacks_quorum: bool) -> bool {
        use Fault::*;
        let risks_money = matches!(self, Breach | MissedPenalty | RecordsLost | Summons);
        risks_money
            || (lacks_quorum && matches!(self, SiteDown | HostDown))
            || matches!(
                self,
                ChainLacksBlocks
                    | NeededNodeDown
                    | StoresLost
                    | Rejecting
                    | ChainDown
                    | OldDisks
                    | RelayDown
                    | GroupDown
                    | SlowDisk
                    | LinkDown
                    | PhonesWaiting
                    | Unpaid
            )
    }

    /// The command for the last step of its advice, about the first of `subjects`.
    /// A start is about all, as it waits until a node's mates are well too.
    pub(super) fn command(self, subjects: &[String], is_deployed: bool) -> Option<String> {
        let name = subjects.first()?;
        match (self, is_deployed) {
            (Self::SiteDown, _) => Some(format!("deploy replace-site {name}")),
            (Self::StoresLost | Self::StoresMayBeLost, true) => {
                Some(format!("deploy recover {name}"))
            }
            (Self::StoresLost | Self::StoresMayBeLost, false) => {
                Some(format!("relays recover {name}"))
            }
            (Self::OldDisks, true) => Some(format!("deploy abandon {name} --key ~/signing.key")),
            (Self::OldDisks, false) => Some(format!("relays abandon {name}")),
            (Self::ShortOfFunds | Self::Rejecting, true) => {
                Some(format!("deploy fund {name} 1000000000"))
            }
            (Self::Breach, true) => Some(format!("deploy drain {name} --key ~/signing.key")),
            (Self::Breach, false) => Some(format!("relays drain {name}")),
            (
                Self::NodeDown
                | Self::NeededNodeDown
                | Self::RelayDown
                | Self::EndedRelayDown
                | Self::GroupDown
                | Self::ForeignDisk,
                true,
            ) => Some(match subjects.len() {
                ..=MOST_NAMED => format!("deploy start {}", subjects.join(" ")),
                _ => "deploy start".into(),
            }),
            (Self::ChainDown | Self::ChainLacksBlocks, true) => Some("deploy start chain".into()),
            _ => None,
        }
    }

    /// Its effect, and the next step. `lacks_quorum` is about any relay or group, and the chain.
    #[expect(clippy::too_many_lines, reason = "it is one table")]
    pub(super) fn advice(self, lacks_quorum: bool) -> (&'static str, &'static str) {
        match self {
            Self::ChainLacksBlocks => (
                "The chain has started with empty or old disks. Nodes do not follow it, and pay nobody.",
                "Stop the chain, and change no other node's disk. Put its latest disks back, and start it.",
            ),
            Self::TowerOfAnotherChain => (
                "It does not follow the chain, as its mates and the relays do. It has probably started empty beside a chain with empty or old disks.",
                "Check that the chain has its latest disks. Then stop this tower, move its data aside, and start it. Keep that data until the tower has refilled.",
            ),
            Self::SiteDown | Self::HostDown if lacks_quorum => (
                "The rest do not carry its load: what has too few nodes left is listed below.",
                "Check its power and network, and bring it back with its disks. Never empty two nodes of one relay or group.",
            ),
            Self::SiteDown => (
                "The other sites carry its load, and can lose nothing more.",
                "Check its power and network. If it is gone and all other sites are sound, point its names at new machines, and replace it.",
            ),
            Self::HostDown => (
                "Each relay and group with a node there can lose nothing more.",
                "Check the machine. If it is gone and all other hosts are sound, set up an empty one under its name, and run `tallyfern deploy apply`.",
            ),
            Self::ChainDown => (
                "Nobody is paid while relays lack the chain. No money is lost.",
                "Check the disks and links of the chain's nodes, and start them.",
            ),
            Self::NoPushes => (
                "Sleeping phones hear of their payments only when they sync by themselves.",
                "Check the push gateway, and `push_gateway` in settings.toml.",
            ),
            Self::Breach => (
                "Towers take those channels' money for the victims, who need new channels.",
                "An honest relay never does that, so take its keys to be stolen, and drain it, which cannot be undone.",
            ),
            Self::MissedPenalty => (
                "A cheat has kept money.",
                "Find the channel in the list of breaches, and why nobody acted within the window.",
            ),
            Self::OldDisks => (
                "Its phones can neither pay nor be paid.",
                "Put its latest disks back. Only if they are gone, abandon it: that is for good, and closes all its channels.",
            ),
            Self::RecordsLost => (
                "Old states of that group's channels are unguarded.",
                "Put back any old disk or backup of one of its towers.",
            ),
            Self::NodeDown => (
                "The rest of its relay or group does its work.",
                "Empty its disk only while all others of its relay or group are sound. Read its log, and start it.",
            ),
            Self::NeededNodeDown => (
                "Its relay or group has too few nodes left to work.",
                "Never empty two of one relay or group: what only those two have would be lost. Read its log, and start it with its own disk.",
            ),
            Self::EndedRelayDown => {
                ("Its closes, and any payments that it still holds, wait.", START_REPLICAS)
            }
            Self::NodeUnwell => (
                "It cannot stand in for another node.",
                "Read its log, and check its disk, load and links. A disk that hangs does not mend by waiting.",
            ),
            Self::CatchingUp => (
                "Until it has caught up, it cannot stand in for another node.",
                "If it is still listed in a few minutes and its lag has not shrunk, read its log, and check its disk and links.",
            ),
            Self::StoresLost => (
                "They wait, as the one store that is left may lack the last commits. Their users are not served.",
                "Keep the disk of the replica that has the only copy. If a lost store can be put back, do that. \
                 If that copy is lost too, only `abandon --force` is left, which closes all the relay's channels. \
                 Otherwise go on from that copy, which is for good, and can lose payments that were saved just before.",
            ),
            Self::StoresMayBeLost => (
                "If their disks are sound, nothing is lost.",
                "If no disk of a relay is left, only `abandon --force` frees its phones, by closing all its channels. \
                 If those disks alone are gone for good, give their replicas empty ones, and go on from what is left. \
                 That is for good, and can lose payments that were saved just before.",
            ),
            Self::StoresUnseen => (
                "If their disks are sound, nothing is lost.",
                "Wake or restart those processes with their own disks. If a disk is gone for good, start its replica \
                 all the same, and look here again for the next step.",
            ),
            Self::ForeignDisk => (
                "Its disk is from another network, replica or upgrade, so it does not run. Its host is up.",
                "Put its own disk back, or move this one aside while all others of its kind are sound. Then start it.",
            ),
            Self::Rejecting => (
                "Payers get a refusal, and keep their money.",
                "This is listed until two minutes after the last rejection. Send money to the relay that lacks it.",
            ),
            Self::RelayDown => ("Its phones can neither pay nor be paid.", START_REPLICAS),
            Self::GroupDown => (
                "Its phones turn to another group, and are not paid if none works.",
                "Give its towers room if they are full, and bring them back.",
            ),
            Self::SlowDisk => (
                "Payments wait for it, also at other relays.",
                "Find what else uses that disk, or move the node to a quicker one.",
            ),
            Self::Summons => (
                "The relay loses its side of that channel unless it answers in time.",
                "Bring back its quorum, its latest disks or its link to the chain.",
            ),
            Self::LinkDown => (
                "The payments that need that link wait.",
                "Check the network and the firewalls between them.",
            ),
            Self::ChainFilling => (
                "When blocks are full, fees rise, and payments that need a top-up wait for one.",
                "If it lasts, give the chain more slots, or the relays more money to lend as room.",
            ),
            Self::RelayTooLarge => (
                "If its keys were stolen, the chain might not take every penalty in time.",
                "Add relays, and give new phones to those. Or give the chain more slots.",
            ),
            Self::ShortOfFunds => (
                "Payments to its phones may wait for room, and its closes for fees.",
                "Send it money.",
            ),
            Self::PastLossBound => (
                "It turns new phones away.",
                "If its phones are honest, raise max_daily_loss. Otherwise wait, as each loss counts for a day.",
            ),
            Self::PhonesWaiting => (
                "They are paid late. What passes its cutoff meanwhile is refunded.",
                "Mend any cause above. If there is none, check the relay's load, and add hosts or relays.",
            ),
            Self::Unpaid => (
                "No money is lost. A held payment that passes its cutoff meanwhile is refunded.",
                "No node shows a cause now. Look at the waits, the relays' funds and settings, and their logs. This is listed until those users are served.",
            ),
            Self::QuotaFilling => (
                "A full tower refuses records or pages, which stops payments.",
                "Give that group's towers larger disks, or add a group.",
            ),
            Self::NoSlack => (
                "One more failure among these would stop their payments.",
                "Restart no other node of these. Bring back the node or link that is missing.",
            ),
            Self::SmallGroup => (
                "A relay that has one of its towers on its side can steal while a second is down.",
                "Run `tallyfern deploy add-tower GROUP --key ~/signing.key` for each, and then `tallyfern deploy apply`.",
            ),
            Self::OutOfDate => (
                "Some nodes, or this folder, have not had the latest change.",
                "Run `tallyfern deploy apply`, or copy the deployment's nodes.toml here again.",
            ),
            Self::WithoutChain => ("These follow from the chain.", "They end when it is back."),
        }
    }
}
