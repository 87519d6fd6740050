//! The last resorts of a user whose file is read-only, or whose relay or towers are gone (R8).

use crate::borrows::OverruleChecksHandler;
use crate::records::custody::ReadOnly;
use crate::records::home::{Custody, Home, is_candidate};
use crate::records::orders::CloseError;

impl OverruleChecksHandler<'_> {
    pub fn close_unchecked(&mut self) -> Result<(), CloseError> {
        if self.ownership.is_inert() || !self.channels.homes().any(Home::needs_vouching) {
            self.resolve_to_publish()?;
        }
        self.channels.force_closes();
        self.chain.read_chain_now();
        Ok(())
    }

    fn resolve_to_publish(&mut self) -> Result<(), CloseError> {
        let has_one = self.channels.home.is_some() || self.channels.ended.iter().any(is_candidate);
        // A refusal must come before the takeover, which makes candidates of just these.
        let may_publish =
            |home: &Home| home.is_exposed() && !home.is_old && home.custody != Custody::Heir;
        let has_one = has_one && self.channels.homes().any(may_publish);
        let has_exit = self.channels.channel().is_some_and(|channel| channel.exit().is_some());
        match self.ownership.read_only() {
            Some(ReadOnly::Copy) if has_exit => return Err(CloseError::HasExit),
            // A restore would forget the splice, which may have all the money by now. A channel that
            // is closing passes that on to its splice, and revokes nothing.
            Some(ReadOnly::Copy)
                if self.channels.home.is_some() && self.channels.next.is_some() =>
            {
                self.ownership.own();
                self.close_channel().begin_closing(true);
                return Ok(());
            }
            Some(ReadOnly::Copy) if has_one => self.take_over(),
            Some(ReadOnly::Copy) => return Err(CloseError::NoChannel),
            None | Some(ReadOnly::Superseded) => {}
            Some(cause) => return Err(CloseError::ReadOnly(cause)),
        }
        // A channel that the wallet has opened since needs no last resort.
        let Some(line) = self.channels.ended.iter().rfind(|it| is_candidate(it)).map(|it| it.line)
        else {
            self.channels.home.as_ref().ok_or(CloseError::NoChannel)?;
            self.close_channel().begin_closing(true);
            return Ok(());
        };
        self.channels.publish(line);
        Ok(())
    }

    pub fn take_over(&mut self) {
        self.ownership.own();
        self.yield_to_successor().forswear_channels();
        self.purses.withhold_unsent();
        self.recover_channel().begin_recovery();
    }
}
