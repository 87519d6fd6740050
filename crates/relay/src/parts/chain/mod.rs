//! How far the relay has read the chain, and what a block costs.

mod outages;
mod tip;

use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_replica::StateView;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::{Amount, Height};

use self::outages::Outages;
use self::tip::TipReads;
use crate::store::{LoadError, Prefix, Table, stored};

pub(crate) struct Chain {
    cursor: Table<(), Cursor>,
    progress: CatchUp,
    tip: TipReads,
    outages: Outages,
    /// The height at which the work of each block was last done.
    tended: Option<Height>,
    fee_rate: Amount,
}

stored!(Chain: cursor);

#[derive(Clone, Copy, PartialEq, Eq)]
enum CatchUp {
    /// This leader has yet to reach the tip.
    Starting,
    AtTip,
    /// It has read a block or a reorg, and more may follow.
    CatchingUp,
}

impl Chain {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let mut chain = Self {
            cursor: Table::load(state, Prefix::Cursor)?,
            progress: CatchUp::Starting,
            tip: TipReads::default(),
            outages: Outages::default(),
            tended: None,
            fee_rate: USUAL_FEE_RATE,
        };
        chain.outages.begin(chain.height());
        if chain.height() > MAX_HEIGHT { Err(LoadError::Tip(chain.height())) } else { Ok(chain) }
    }

    pub fn cursor(&self) -> Cursor {
        self.cursor.get(&()).copied().unwrap_or_else(Cursor::genesis)
    }

    pub fn height(&self) -> Height {
        self.cursor().height
    }

    pub fn has_reached_tip(&self) -> bool {
        self.progress != CatchUp::Starting
    }

    pub fn is_catching_up(&self) -> bool {
        self.progress != CatchUp::AtTip
    }

    /// What got into the last block.
    pub fn fee_rate(&self) -> Amount {
        self.fee_rate
    }

    pub fn set_fee_rate(&mut self, rate: Amount) {
        self.fee_rate = rate;
    }

    /// Moves the cursor. The other parts hear of the event after this, and then comes `after_event`.
    pub fn on_event(&mut self, event: &ChainEvent, now_ms: u64) {
        match event {
            ChainEvent::Connected(block) => {
                match self.is_catching_up() {
                    true => self.tip.on_backlog(now_ms),
                    false => self.tip.on_new_block(now_ms),
                }
                self.cursor.insert((), block.cursor());
            }
            ChainEvent::Rewound { to } => {
                self.cursor.insert((), *to);
                self.tended = None;
            }
            ChainEvent::AtTip { .. } | ChainEvent::WasTip => self.tip.want(),
            ChainEvent::Lost => {
                self.tip.on_chain_lost();
                self.outages.begin(self.height());
            }
        }
        self.progress = match (event, self.progress) {
            (ChainEvent::AtTip { .. }, _) => CatchUp::AtTip,
            (_, CatchUp::Starting) => CatchUp::Starting,
            _ => CatchUp::CatchingUp,
        };
    }

    /// Earlier leaders have read the blocks from `height` on, but served nobody.
    pub fn note_out_since(&mut self, height: Height) {
        self.outages.begin(height);
    }

    /// If the relay is at the tip, gives the blocks that it has just been out for.
    pub fn end_outage(&mut self) -> Option<Height> {
        (!self.is_catching_up()).then_some(())?;
        self.outages.end(self.height())
    }

    /// The height at which the relay came back, if its last outage began before `deadline`.
    /// While it is still out, that is the tip.
    pub fn back_after_missing(&self, deadline: Height) -> Option<Height> {
        self.outages.last(self.height()).filter(|it| it.start < deadline).map(|it| it.end)
    }

    pub fn after_event(&mut self) {
        self.tip.on_height(self.height());
    }

    /// Tells whether the work of this block has yet to be done. The caller then does it.
    pub fn begin_tending(&mut self) -> bool {
        let height = self.height();
        self.tended.replace(height) != Some(height)
    }
}
