"""A second client, as far as the vectors go, written from docs/reference/wire.md alone."""

import hashlib
import json
import secrets
import socket
import tomllib
from io import BytesIO
from itertools import combinations
from pathlib import Path

from coincurve import PublicKeyXOnly
from conftest import PATIENCE_S
from embit import bech32
from noise.connection import Keypair, NoiseConnection
from wire_crypto import (
    bolt3_secret,
    derive,
    dh,
    dh_public,
    digest,
    le,
    seal,
    sha,
    sign,
    verifies,
    verify_key,
)
from wire_schema import DOCS, TYPES, dec, enc, read

VECTORS = json.loads((DOCS / "wire-vectors.json").read_text())
PHONE, PAYMENT, OPENING, TOWERS = (VECTORS[it] for it in ["phone", "payment", "opening", "towers"])
SEED = digest(
    "wallet seed", hashlib.pbkdf2_hmac("sha512", PHONE["words"].encode(), b"mnemonic", 2048)
)
SIGNED = dec("SignedDirectory", PHONE["directory"])
DIRECTORY, RELAY = SIGNED["directory"], SIGNED["directory"]["relays"][0]
CHANNEL_KEY = derive(SEED, "channel payout key", le(OPENING["index"], 4))
PREIMAGE = bytes.fromhex(PAYMENT["preimage"])


def revocation_secret(state: int) -> bytes:
    channel_seed = bytes.fromhex(OPENING["channel seed"])
    return bolt3_secret(derive(channel_seed, "shachain seed"), 2**48 - 1 - state)


def agree(ours: object, theirs: object) -> bool:
    """Whether a decoded value is the one that a sample gives in JSON, with its fields in order."""
    match ours, theirs:
        case bytes(), str():
            return ours.hex() == theirs
        case bytes(), list():
            return list(ours) == theirs
        case {"txid": txid, "vout": vout}, str():
            return f"{txid[::-1].hex()}:{vout}" == theirs
        case tuple((name, None)), str():
            return name.lower() == theirs.lower()
        case tuple((name, fields)), dict():
            return agree({name.lower(): fields}, {key.lower(): it for key, it in theirs.items()})
        case dict(), dict():
            return list(ours) == list(theirs) and agree([*ours.values()], [*theirs.values()])
        case list(), list():
            return len(ours) == len(theirs) and all(map(agree, ours, theirs))
    return ours == theirs


def test_the_pages_types_read_and_write_every_sample() -> None:
    samples = [json.loads(line) for line in (DOCS / "wire-messages.jsonl").read_text().splitlines()]
    for sample in samples:
        value = dec(sample["type"], sample["hex"])
        assert agree(value, sample["value"]), sample
        assert enc(sample["type"], value).hex() == sample["hex"]
    for name, kind in TYPES.items():
        if kind[0] == "enum":
            assert len(kind[1]) == sum(sample["type"] == name for sample in samples), name


def test_the_directory_the_invoice_and_a_forwarding_record() -> None:
    assert SEED.hex() == PHONE["seed"]
    unsigned = 8 + len(enc("Margins", DIRECTORY["margins"]))
    unsigned += len(enc("Treasury", DIRECTORY["treasury"]))
    message = digest("directory", b"\1", enc("Directory", DIRECTORY)[:-unsigned])
    assert verifies(DIRECTORY["authority"], message, SIGNED["signature"])
    identity = derive(SEED, "identity key")
    payee = {
        "network": DIRECTORY["authority"][:4],
        "relay": 0,
        "phone": dh_public(derive(SEED, "link key")),
        "payment_key": dh_public(derive(SEED, "payment key")),
        "identity_key": verify_key(identity),
    }
    signature = sign(identity, digest("invoice", b"\1", enc("Payee", payee)))
    data = bech32.convertbits(
        b"\1" + enc("Invoice", {"payee": payee, "signature": signature}), 8, 5
    )
    assert bech32.bech32_encode(bech32.Encoding.BECH32M, "tally", data) == PHONE["invoice"]
    moved = sign(identity, digest("forwarding", enc("(u16, u16, u32)", [0, 1, 1])))
    assert dec("Forwarding", PHONE["forwarding"])["signature"] == moved
    prefix = int.from_bytes(digest("forwarding bucket", verify_key(identity))[:2]) >> 6
    assert dec("Bucket", PHONE["bucket"]) == {"relay": 0, "prefix": prefix}


def test_a_sealed_payment() -> None:
    own = bytes.fromhex(PAYMENT["ephemeral secret"])
    public = dh_public(own)
    secret = derive(dh(own, dh_public(derive(SEED, "payment key"))), "payment secret", public)
    assert derive(secret, "preimage") == PREIMAGE
    assert derive(secret, "release token").hex() == PAYMENT["release token"]
    face = PAYMENT["face"] | {"hash": sha(PREIMAGE)}
    note = PAYMENT["note"] | {"refund_hash": bytes.fromhex(PAYMENT["note"]["refund_hash"])}
    context = le(face["expiry"], 12), enc("Face", face)
    note = seal(derive(secret, "note key"), enc("Note", note), *context)
    assert dec("Letter", PAYMENT["letter"]) == {"face": face, "ephemeral": public, "note": note}
    key = derive(dh(own, RELAY["link_key"]), "notice key", public)
    sealed = seal(key, dh_public(derive(SEED, "link key")) + note, *context)
    assert dec("Notice", PAYMENT["notice"]) == {"ephemeral": public, "sealed": sealed}
    lock = digest("spare key", verify_key(derive(SEED, "identity key")), sealed)
    assert seal(lock, key).hex() == PAYMENT["spare"]


def test_an_envelope_its_attestation_and_the_gated_reveal() -> None:
    uploader, ticket = derive(CHANNEL_KEY, "uploader key"), dec("Ticket", OPENING["ticket"])
    message = digest("ticket", ticket["tag"], dh_public(uploader))
    assert verifies(RELAY["identity_key"], message, ticket["signature"])
    key, gate = (bytes.fromhex(TOWERS[it]) for it in ["envelope key", "reveal key"])
    body = seal(key, bytes.fromhex(TOWERS["parcel"]))
    subject, towers = sha(body), DIRECTORY["towers"]
    pairs = [derive(dh(uploader, it["link_key"]), "tower pair key", ticket["tag"]) for it in towers]
    keys = [seal(derive(pair, "envelope key", subject), key) for pair in pairs]
    assert dec("Envelope", TOWERS["envelope"]) == {"body": body, "keys": keys}
    mac = derive(pairs[0], "attestation", subject, le(7000, 4), b"\0", le(2, 8))[:16]
    assert dec("Attestation", TOWERS["attestation of tower 0"])["mac"] == mac
    shares = [derive(pair, "share", subject) for pair in pairs]
    assert dec("GatedReveal", TOWERS["gated reveal"]) == {
        "sealed": seal(gate, enc("list<Secret>", [PREIMAGE])),
        "keys": [seal(derive(a, "gate key", b), gate) for a, b in combinations(shares, 2)],
    }


def gated(claim: dict, stamp_key: bytes, tag: bytes) -> bytes:
    uploader = derive(CHANNEL_KEY, "uploader key")
    key = derive(uploader, "claim key", sha(claim["bytes"]))
    sealed = seal(key, claim["bytes"])
    slot = [stamp_key, le(claim["state"], 8), bytes(16), sha(sealed)]
    towers = DIRECTORY["towers"]
    pairs = [derive(dh(uploader, it["link_key"]), "tower pair key", tag) for it in towers]
    shares = [derive(pair, "claim share", *slot) for pair in pairs]
    keys = [seal(derive(min(two), "gate key", max(two)), key) for two in combinations(shares, 2)]
    lock = dec("Step", VECTORS["update"]["steps"][0])["changes"]["claims"][0]
    return b"".join([le(3, 1), le(lock["timeout"], 4), le(lock["window"], 2), *keys, sealed])


def test_a_parcel_is_stamped_with_the_tweaked_channel_key() -> None:
    parcel, ticket = dec("Parcel", TOWERS["parcel"]), dec("Ticket", OPENING["ticket"])
    run, tag = parcel["run"], ticket["tag"]
    records = [*run["penalties"], run["claim"][1]]
    penalty, claim = dec("list<Record>", TOWERS["records of state 1"])
    assert records == [penalty, {**claim, "bytes": gated(claim, parcel["stamp_key"], tag)}]

    def first_hash(record: dict) -> bytes:
        place = enc("StateNumber", record["state"]) + enc("RecordKind", record["kind"])
        return sha(b"tower record\0", tag, bytes(16), place, record["bytes"])[:16]

    funding = dec("OutPoint", TOWERS["funding"])
    host, guest = bytes.fromhex(TOWERS["host key"]), verify_key(CHANNEL_KEY)
    key = PublicKeyXOnly(guest)
    key.tweak_add(digest("stamp key", host, guest, funding["txid"], le(0, 4)))
    assert parcel["stamp_key"] == key.format()
    hashes = map(first_hash, records)
    message = digest("stamp", tag, ticket["uploader"], le(ticket["relay"], 2), *hashes)
    assert verifies(key.format(), message, run["stamp"])


def test_a_live_relay_greets_this_client_and_answers_its_ping(directory: Path) -> None:
    relay = tomllib.loads(directory.read_text())["directory"]["relays"][0]
    noise = NoiseConnection.from_name(b"Noise_IK_25519_ChaChaPoly_SHA256")
    noise.set_as_initiator()
    noise.set_prologue(b"TF\x08")
    noise.set_keypair_from_private_bytes(Keypair.STATIC, secrets.token_bytes(32))
    noise.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, bytes.fromhex(relay["link_key"]))
    noise.start_handshake()
    host, port = relay["addresses"][0].split(":")
    with (
        socket.create_connection((host, int(port)), PATIENCE_S) as link,
        link.makefile("rb") as got,
    ):

        def prefixed(data: bytes, width: int) -> bytes:
            return len(data).to_bytes(width) + data

        def record() -> bytes:
            return got.read(int.from_bytes(got.read(2)))

        def messages(payload: bytes) -> list[object]:
            while len(payload) < 4 + int.from_bytes(payload[:4]):
                payload += noise.decrypt(record())
            frame, found = BytesIO(payload[4:]), []
            while frame.tell() < len(payload) - 4:
                found.append(read("ToPhone", frame))
            return found

        hello = dict.fromkeys(TYPES["Hello"][1]) | {"signed_ahead": 0, "restore": False}
        hello |= {"attempt": 1, "directory": 0, "lookups": [], "offers": [], "features": 1 << 30}
        hello = enc("Hello", hello | {"lacks_offers": False}) + b"a later field"
        link.sendall(b"TF\x08\1" + prefixed(noise.write_message(hello), 2))
        assert got.read(4) == b"TF\x08\2"
        assert messages(bytes(noise.read_message(record())))[-1] == ("Welcome", ("Unknown", None))
        ping = prefixed(b"\x80\0\2\x7f\0" + enc("ToRelay", ("Ping", None)), 4)
        link.sendall(prefixed(noise.encrypt(ping), 2))
        assert messages(b"") == [("Pong", None)]
