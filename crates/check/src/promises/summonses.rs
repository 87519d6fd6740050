//! Only a restored phone summons its relay, and the relay answers with a commitment.

use std::collections::HashMap;

use crate::blocks::Blocks;
use crate::record::{Event, Millis};
use crate::run::Run;
use crate::verdict::{Kind, Verdict};

pub fn check(run: &Run, blocks: &Blocks, verdict: &mut Verdict) {
    let published = run.record.history.iter().filter_map(|line| match &line.event {
        Event::Published(it) => Some((it.txid, it.phone?)),
        _ => None,
    });
    let phones: HashMap<_, _> = published.collect();
    for (summons, funding) in blocks.all().filter_map(|it| Some((it, it.summoned_funding()?))) {
        verdict.count("summonses");
        // An exit is no answer: the relay has lost its side.
        let answer = blocks.spender(funding).filter(|it| it.is_commitment());
        let example = format_args!("summons {} of {funding}", summons.id);
        verdict.require(answer.is_some(), Kind::UnansweredSummons, example);
        let rung_t = run.time_of(summons.height - run.base_height + 1);
        let life = answer.and_then(|it| run.phones.get(phones.get(&it.id)?));
        let had_cause = life.is_none_or(|life| life.was_wiped(Millis::MIN..rung_t));
        verdict.require(had_cause, Kind::NeedlessClose, example);
    }
}
