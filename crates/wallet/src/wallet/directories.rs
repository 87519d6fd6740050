//! The chain as the last source of a later directory.

use crate::io::Input;
use crate::wallet::Wallet;

impl Wallet {
    pub(super) fn take_chains_directory(&mut self, input: &Input) {
        if let Input::Chain(Some(answer)) = input
            && let Some(signed) = &answer.directory
            && self.parts.context.is_online()
            && !self.parts.ownership.is_inert()
        {
            _ = self.parts.take_directory().on_directory(signed);
        }
    }

    pub(super) fn advance_directory_check(&mut self) {
        let (now_ms, parts) = (self.parts.context.now_ms(), &mut self.parts);
        parts.chain.directory_check_mut().set_need(parts.directory_lookup.finds_nobody(), now_ms);
    }
}
