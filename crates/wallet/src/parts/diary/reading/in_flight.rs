//! The transfers that a volume's writer had begun, and of whose end it has told nothing.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::diary::PageId;

use super::Reading;
use crate::parts::diary::entry::{ChannelName, ChannelStage, ChannelTerms, Entry, Subject};
use crate::parts::diary::transfers::InFlight;
use crate::records::coins::OwnCoin;
use crate::records::transfer::{Transfer, TransferStatus};

/// A channel as one volume's writer left it.
struct Left<'a> {
    volume: u64,
    name: ChannelName,
    channel: &'a ChannelTerms,
    stage: ChannelStage,
}

impl Left<'_> {
    fn funding(&self) -> Coin {
        Coin { outpoint: self.channel.terms.funding, amount: self.channel.terms.capacity }
    }
}

impl Reading {
    /// Oldest first. The wallet books the fees of its `own` volume's splices itself.
    pub fn in_flight(&self, own: Option<u64>) -> Vec<InFlight> {
        let channels = Vec::from_iter(self.left_channels());
        let splices =
            channels.iter().filter(|it| it.stage == ChannelStage::Funded).flat_map(|old| {
                let is_later = |it: &&Left| {
                    (it.volume, it.name.0) == (old.volume, old.name.0)
                        && it.name > old.name
                        && it.stage != ChannelStage::Over
                };
                channels.iter().filter(is_later).map(move |new| (old, new))
            });
        let lost = splices.clone().filter(|(old, _)| Some(old.volume) != own);
        let mut all = Vec::from_iter(lost.filter_map(|it| self.fee_in_flight(it)));
        all.extend(self.leaves_in_flight(own));
        for told in self.transfers() {
            let ((volume, number), began_s) = (told.place, told.dating.shown_from_ms() / 1000);
            let from = |sources| InFlight::withdrawal(told.transfer, began_s, sources);
            match (told.transfer.status, self.get(volume, Subject::Sources(number))) {
                (
                    TransferStatus::Withdrawing | TransferStatus::Elsewhere,
                    Some(Entry::Sources(_, sources)),
                ) => all.push(from(sources.clone())),
                (_, Some(Entry::Sources(_, sources))) => {
                    all.retain(|it| !it.is_like(&told.transfer, sources))
                }
                // 0.7.0 named no sources, but only the splices that it had drafted.
                (TransferStatus::Withdrawing, _) => {
                    let pays = |(_, new): &(_, &Left)| {
                        (new.volume, new.stage) == (volume, ChannelStage::Withdrawing)
                    };
                    all.extend(splices.clone().find(pays).map(|it| from(vec![it.0.funding()])));
                }
                _ => {}
            }
        }
        all
    }

    fn leaves_in_flight(&self, own: Option<u64>) -> impl Iterator<Item = InFlight> {
        let lines = self.transfers().map(|it| (it.transfer, it.dating.began_s));
        let lines = Vec::from_iter(lines.filter(|it| it.0.status == TransferStatus::Left));
        self.kept().filter_map(move |(volume, entry)| {
            let &Entry::Leaving(signed_ms, line, funding) = entry else { return None };
            let (line, signed_s) = (Transfer { output: Some(funding), ..line }, signed_ms / 1000);
            let has_line = lines.iter().any(|(it, at_s)| it.is_line_of(&line, *at_s >= signed_s));
            let leave = InFlight::withdrawal(line, signed_s, Vec::new());
            (Some(volume) != own && !has_line).then_some(InFlight { funding, ..leave })
        })
    }

    /// The latest writer's first. None is a source of a withdrawal, which could pass for a leave.
    pub fn plain_coins(&self, own: Option<u64>) -> Vec<OwnCoin> {
        let (mut coins, mut taken) = (Vec::<OwnCoin>::new(), BTreeSet::new());
        for (volume, entry) in self.kept() {
            match entry {
                Entry::PlainCoins(told) if Some(volume) != own => coins.extend(told.iter().rev()),
                Entry::Sources(_, sources) => taken.extend(sources.iter().map(|it| it.outpoint)),
                _ => {}
            }
        }
        coins.into_iter().rev().filter(|it| taken.insert(it.coin.outpoint)).collect()
    }

    /// Those that the writers before the wallet's `own` had at the address, if all have told.
    pub fn known_coins(&self, own: Option<u64>) -> Option<Vec<OutPoint>> {
        let mut volumes = Vec::from_iter(self.kept().map(|it| it.0).filter(|&it| Some(it) != own));
        volumes.dedup();
        let told = |&volume: &u64| match self.get(volume, Subject::Coins)? {
            Entry::Coins(coins) => coins.clone(),
            _ => None,
        };
        let all: Vec<_> = volumes.iter().map(told).collect::<Option<_>>()?;
        (!all.is_empty()).then(|| all.concat())
    }

    /// Whether the lines of some chapters have been let go.
    pub fn has_let_go(&self) -> bool {
        self.keep_from != PageId::default()
    }

    fn left_channels(&self) -> impl Iterator<Item = Left<'_>> {
        self.kept().filter_map(|(volume, entry)| {
            let &Entry::Channel(name, ref channel) = entry else { return None };
            let standing = self.standing(volume, name)?;
            Some(Left { volume, name, channel, stage: standing.stage })
        })
    }

    /// A splice that takes coins in costs a fee. It is dated by its volume's last line.
    fn fee_in_flight(&self, (old, new): (&Left, &Left)) -> Option<InFlight> {
        let &Entry::Intake(_, taken) = self.get(new.volume, Subject::Intake(new.name))? else {
            return None;
        };
        let dates = self.kept().filter(|it| it.0 == new.volume).filter_map(|it| match *it.1 {
            Entry::Transfer(at_s, ..) | Entry::Payment(_, at_s, _) => Some(at_s),
            _ => None,
        });
        let (status, amount) = (TransferStatus::ChainFee, taken.cast_signed());
        let began_s = dates.max().unwrap_or(0);
        Some(InFlight {
            funding: new.channel.terms.funding,
            transfer: Transfer { amount, fee: SPLICE_FEE, ..Transfer::new(0, status) },
            began_s,
            sources: vec![old.funding()],
            spliced: Some(old.channel.ticket.tag),
        })
    }
}
