//! The figures that a running tower leaves in its folder.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

const FILE: &str = "stats.json";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    /// Held now.
    pub records: u64,
    /// Uploaded or copied since the store was made, whether or not they are still held.
    pub records_added: u64,
    /// What the quotas count.
    pub bytes: u64,
    /// Of wallets' diaries, which have quotas of their own.
    pub diary_bytes: u64,
    pub height: Height,
    /// The last block that it has not read, or 0.
    pub start_height: Height,
    /// It has caught up with every mate since it started.
    pub is_refilled: bool,
    /// Published commitments with a penalty or claim still to confirm.
    pub open_cases: u64,
    /// Funding spends that are yet to be looked up.
    pub unexamined_closings: u64,
    /// Questions, uploads, pages and grants since it opened its store.
    pub messages: u64,
}

impl Stats {
    /// At most about a second old while the tower runs.
    pub fn read(data_dir: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(data_dir.join(FILE))?)?)
    }

    pub(crate) fn write(&self, data_dir: &Path) -> io::Result<()> {
        let path = tallyfern_wire::files::behind_links(&data_dir.join(FILE))?;
        let draft = path.with_extension("draft");
        fs::write(&draft, serde_json::to_vec(self)?)?;
        fs::rename(draft, path)
    }
}
