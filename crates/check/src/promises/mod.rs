mod breaches;
mod closes;
mod honesty;
mod money;
mod outcomes;
mod summonses;
mod waits;

use crate::run::Run;
use crate::{Blocks, Record, Verdict};

pub fn check(record: &Record, blocks: &Blocks) -> Verdict {
    let mut verdict = Verdict::default();
    let run = Run::new(record, &mut verdict);
    outcomes::check(&run, &mut verdict);
    waits::check(&run, &mut verdict);
    closes::check(&run, blocks, &mut verdict);
    summonses::check(&run, blocks, &mut verdict);
    breaches::check(&run, blocks, &mut verdict);
    money::check(&run, blocks, &mut verdict);
    honesty::check(&run, &mut verdict);
    verdict
}
