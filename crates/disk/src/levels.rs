//! Tables that grow with their keyspace.
//!
//! lsm-tree chooses a step by trying every range of a level's tables, and no save can go on meanwhile.
//! That takes seconds once a level has a few thousand. So their number must not grow with the data.

use std::sync::Arc;

use fjall::Keyspace;
use lsm_tree::compaction::{CompactionStrategy, Leveled};

/// With ten tables in the first level, these fit into three.
const MAX_TABLES: u64 = 1000;

/// The keyspace's own strategy, with its tables' size doubled until they are few enough.
pub(crate) fn strategy(keyspace: &Keyspace) -> Arc<dyn CompactionStrategy + Send + Sync> {
    let own = &keyspace.config.compaction_strategy;
    let settings = own.get_config();
    let setting =
        |name: &str| settings.iter().find(|it| *it.0 == *name.as_bytes()).map(|it| &*it.1);
    let scaled = || {
        let least = u64::from_le_bytes(setting("leveled_target_size")?.try_into().ok()?);
        let times = least_table_bytes(keyspace).div_ceil(least.max(1)).next_power_of_two();
        let levels = Leveled::default().with_table_target_size(least * times);
        Some(levels.with_l0_threshold(*setting("leveled_l0_threshold")?.first()?))
    };
    scaled().map_or_else(|| own.clone(), |it| Arc::new(it))
}

pub(crate) fn least_table_bytes(keyspace: &Keyspace) -> u64 {
    keyspace.disk_space() / MAX_TABLES
}
