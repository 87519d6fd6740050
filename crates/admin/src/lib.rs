//! Each node's admin interface, and what operators' tools make of it.
//! `docs/operating/monitoring.md` is the manual.
//!
//! A node [`serve`]s a [`Status`] over HTTP. An [`Endpoint`] asks one node, and an [`Overview`] asks
//! a whole network. Nothing is gathered until somebody asks.

mod books;
mod breaches;
mod client;
mod customer;
mod diagnosis;
mod feed;
mod gateway;
mod health;
pub mod http;
mod latency;
mod listing;
mod mates;
mod metrics;
mod overview;
mod payment;
mod places;
mod quorum;
mod recovering;
mod regrouping;
mod rolling;
mod search;
mod server;
mod settling;
mod status;
mod usage;
mod waits;

pub use books::{Books, DAY_SECONDS, Day, Flows, Holdings, Money};
pub use breaches::{Breach, BreachLog, BreachOutcome, Breaches};
pub use client::{Access, Endpoint};
pub use customer::{
    Case, CaseFinding, ChannelStage, CodeAnswer, Customer, CustomersChannel, Explanation, Listed,
    ListedPayment, Section, Setback, SetbackCause,
};
pub use diagnosis::{Diagnosis, Fault, Finding, Paid, Service};
pub use feed::DirectoryFeed;
pub use gateway::{Push, PushGateway, PushReason};
pub use health::Outage;
pub use latency::{Bound, Latencies};
pub use listing::RELOAD_SPACING;
pub use metrics::ALERT_RULES;
pub use overview::{GroupView, Network, Overview, RelayView, Report};
pub use payment::{Ended, Ending, Incoming, Outgoing, Sighting, Trace};
pub use places::{Places, SiteView};
pub use quorum::Membership;
pub use regrouping::Regrouping;
pub use search::Findings;
pub use server::{Config, Server, Source, explain_foreign_disk, serve};
pub use settling::Patience;
pub use status::{
    ChainStatus, Claims, Disk, EXPIRY_BANDS, Endings, HeldBand, LeaderStatus, Liquidity, Peer,
    RelayStatus, Remains, Role, Shortage, Status, Tally, TowerStatus, Waiting,
};
pub use usage::Usage;
pub use waits::{Culprit, Holdup, Holdups, Load, Slowest, Traffic, Wait};
