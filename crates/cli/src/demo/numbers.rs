//! The demo's registrar, which runs only while it is needed.

use std::net::Ipv4Addr;

use anyhow::bail;
use tallyfern_deploy::Roster;
use tallyfern_lab::cluster::Cluster;
use tallyfern_net::Reservations;
use tallyfern_registrar::{Folder, NewEntry, dialling_of};
use tallyfern_wallet::phone::LOOKUP_WAIT;
use tallyfern_wire::directory::SignedDirectory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::policy::Policy;

use super::cast::{Narrator, Person};

const NUMBER: &str = "0712 345678";
const NAME: &str = "Bob Otieno";

/// Before any node has started.
pub fn appoint(cluster: &mut Cluster) -> anyhow::Result<Folder> {
    let address = Reservations::default().any_on(tallyfern_net::own_loopback())?.to_string();
    let dir = cluster.folder().0.clone();
    let directory = SignedDirectory::read(&dir.join("directory.toml"))?;
    let folder = Folder::create(&dir.join("registrar"), &directory, &address, dialling_of("KE")?)?;
    cluster.mark_applied()?;
    Roster::open(&dir)?
        .set_policy(&Policy { registrar: Some(folder.entry()?), ..Policy::default() })?;
    cluster.reload()?;
    cluster.mark_applied().map(|()| folder)
}

/// Registers the payee's number, and has the payer save it as a contact.
pub async fn introduce(
    registrar: &Folder,
    payee: &Person,
    payer: &mut Person,
    narrator: Narrator,
) -> anyhow::Result<Invoice> {
    let (mut book, invoice) = (registrar.book()?, payee.phone.wallet().invoice().to_string());
    let entry = NewEntry { invoice, name: NAME.into(), ..NewEntry::default() };
    book.put_all(&[(book.number(NUMBER)?, entry)])?;
    let (_, serving) =
        tallyfern_registrar::start(registrar, (Ipv4Addr::LOCALHOST, 0).into()).await?;
    let mut payees = payer.phone.store().payees([NUMBER])?;
    tokio::select! {
        found = payees.look_up(LOOKUP_WAIT) => found?,
        ended = serving => bail!("the registrar has stopped: {ended:?}"),
    }
    let invoice = payees.request(NUMBER, Some(NAME))?.invoice;
    payer.phone.save_contact(&invoice)?;
    narrator
        .tell(payer.name, format_args!("asks the registrar for {NUMBER}, and saves \"{NAME}\""));
    Ok(invoice)
}
