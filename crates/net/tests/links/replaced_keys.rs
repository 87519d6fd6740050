//! A listener whose key has been replaced.

use tallyfern_net::{Dial, Event, Limits, OwnKeys, Switchboard};
use tallyfern_wire::secrets::LinkKeys;

use crate::rig::{CLIENT, Node, SERVER, dial_to, key};

#[tokio::test]
async fn a_phone_at_the_old_key_is_redirected_a_server_is_refused_and_the_owner_hears_neither() {
    let (new, other_server, mut listener) = (key(7), key(8), Node::client());
    let keys = LinkKeys::new(new.clone(), None, vec![key(SERVER)]);
    let limits_for = |peer: &_| {
        Some(if *peer == key(8).public() { Limits::servers() } else { Limits::phones() })
    };
    let keys = OwnKeys { keys, redirection: b"moved".into() };
    let address = listener.board.listen_for_phones("127.0.0.1:0", keys, limits_for).await;
    let address = address.unwrap().to_string();
    let (mut caller, to_old) = (Node::client(), || dial_to(&[&address], Limits::phones()));
    for dial in
        [Switchboard::dial, |it: &Switchboard, to| it.dial_by_datagram(to, Default::default())]
    {
        let connection = dial(&caller.board, to_old());
        assert_eq!(caller.frame(connection).await, b"moved");
        caller.closed(connection).await;
    }
    let connection = caller.board.dial(Dial { own_key: other_server, ..to_old() });
    caller.closed(connection).await;

    caller.board.dial(Dial { peer_key: new.public(), hello: b"new".into(), ..to_old() });
    let Event::Accepted { peer, hello, .. } = listener.next().await else { panic!() };
    assert_eq!((peer, &hello[..]), (key(CLIENT).public(), &b"new"[..]));
}
