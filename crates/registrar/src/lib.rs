//! The registrar: the operator's register of numbers and passes.
//! See `docs/operating/registrar.md`.
//!
//! The operator's systems write the [`Book`] over HTTP, and phones ask for numbers on a link of
//! their own. No relay sees those, so none can change an answer or keep an old one.
//! Passes go to the relays, through the [`Liaison`]. The relays are also the book's [`Witnesses`].

mod asked;
mod book;
mod bulk;
mod census;
mod country;
mod desk;
mod folder;
mod history;
mod liaison;
mod links;
mod lookups;
mod main_file;
mod mark;
mod passes;
mod relays;
mod seats;
mod witnesses;

use std::net::SocketAddr;
use std::sync::Arc;

use tallyfern_net::{Limits, Switchboard};
use tokio::sync::watch;

pub use self::book::{Book, BookError, Entry, NewEntry};
pub use self::country::dialling_of;
pub use self::folder::Folder;
pub use self::liaison::Liaison;
pub use self::mark::Backup;
pub use self::passes::{IssuedPass, PassChange};
pub use self::relays::latest_directory;
pub use self::witnesses::Witnesses;

/// Gives the address of the HTTP interface, and the work, which ends only if it fails.
pub async fn start(
    folder: &Folder,
    http: SocketAddr,
) -> anyhow::Result<(SocketAddr, impl Future<Output = anyhow::Result<()>> + use<>)> {
    let (lock, (switchboard, calls)) = (folder.lock()?, Switchboard::new());
    let (latest, directory) = watch::channel(folder.directory()?);
    let (witnesses, witnessing) = Witnesses::start(folder, directory.clone())?;
    let link_key = Arc::new(folder.seed()?.link_key());
    let lookups = lookups::Lookups::open(folder, witnesses.clone())?;
    let desk = Arc::new(desk::Desk::open(folder, directory.clone(), witnesses.clone())?);
    let following = relays::follow_directory(folder.clone(), latest);
    let passes = relays::serve_relays(Liaison::new(folder.book()?), link_key.clone(), directory);
    let passes = async move {
        while !witnesses.vouch().await {}
        passes.await
    };
    let listen = folder.config().listen();
    switchboard.listen_for_phones(&listen, link_key, |_| Some(Limits::phones())).await?;
    let (socket, bound) = tallyfern_net::bind(&http.to_string()).await?;
    let work = async move {
        let _lock = lock;
        tokio::select! {
            () = tallyfern_admin::http::serve(socket, desk) => Ok(()),
            ended = lookups.answer_all(&switchboard, calls) => ended,
            () = following => Ok(()),
            ended = passes => ended,
            error = witnessing => Err(error.into()),
        }
    };
    Ok((bound, work))
}
