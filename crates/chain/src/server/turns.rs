//! Broadcasts of the same transaction take turns, so that three towers' copies of a penalty cost
//! one script check. All others run side by side.

use std::collections::HashSet;

use bitcoin::Txid;
use tokio::sync::watch;

#[derive(Default)]
pub(super) struct Turns(watch::Sender<HashSet<Txid>>);

pub(super) struct Turn<'a> {
    turns: &'a Turns,
    txids: Vec<Txid>,
}

impl Turns {
    pub async fn take(&self, txids: Vec<Txid>) -> Turn<'_> {
        let mut ended = self.0.subscribe();
        let mut is_taken = false;
        loop {
            // Only the end of a turn is news to those that wait.
            self.0.send_if_modified(|busy| {
                is_taken = !txids.iter().any(|txid| busy.contains(txid));
                busy.extend(txids.iter().filter(|_| is_taken));
                false
            });
            if is_taken {
                return Turn { turns: self, txids };
            }
            ended.changed().await.expect("the sender is borrowed");
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.0.send_modify(|busy| self.txids.iter().for_each(|txid| _ = busy.remove(txid)));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use bitcoin::hashes::Hash;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn only_a_shared_transaction_makes_a_broadcast_wait() {
        let (turns, [a, b, c]) = (Turns::default(), [1, 2, 3].map(|it| Txid::hash(&[it])));
        let first = turns.take(vec![a]).await;
        let mut copy = pin!(turns.take(vec![b, a]));
        assert!(timeout(Duration::ZERO, &mut copy).await.is_err());
        drop(turns.take(vec![b, c]).await);
        assert!(timeout(Duration::ZERO, &mut copy).await.is_err());
        drop(first);
        copy.await;
    }
}
