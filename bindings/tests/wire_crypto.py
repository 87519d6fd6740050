"""The notation of wire.md and wire-transactions.md in docs/reference, on other libraries."""

import hashlib
import hmac

import coincurve
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

UNSPENDABLE = bytes.fromhex("50929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0")
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
Output = tuple[int, bytes]


def le(number: int, width: int) -> bytes:
    return number.to_bytes(width, "little")


def sha(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def derive(key: bytes, purpose: str, *parts: bytes) -> bytes:
    return hmac.digest(key, purpose.encode() + b"\0" + b"".join(parts), "sha256")


def digest(purpose: str, *parts: bytes) -> bytes:
    return derive(bytes(32), purpose, *parts)


def seal(key: bytes, text: bytes, nonce: bytes = bytes(12), associated: bytes = b"") -> bytes:
    return ChaCha20Poly1305(key).encrypt(nonce, text, associated)


def crypt(key: bytes, text: bytes) -> bytes:
    return Cipher(algorithms.ChaCha20(key, bytes(16)), None).encryptor().update(text)


def dh_public(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def dh(secret: bytes, public: bytes) -> bytes:
    own = X25519PrivateKey.from_private_bytes(secret)
    return own.exchange(X25519PublicKey.from_public_bytes(public))


def verify_key(secret: bytes) -> bytes:
    return coincurve.PublicKeyXOnly.from_secret(secret).format()


def sign(secret: bytes, message: bytes) -> bytes:
    return coincurve.PrivateKey(secret).sign_schnorr(message, bytes(32))


def sign_ecdsa(secret: bytes, message: bytes) -> bytes:
    key = coincurve.PrivateKey(secret)
    if key.public_key.format()[0] == 3:
        key = coincurve.PrivateKey.from_int(ORDER - key.to_int())
    return key.sign_recoverable(message, hasher=None)[:64]


def verifies(key: bytes, message: bytes, signature: bytes) -> bool:
    return coincurve.PublicKeyXOnly(key).verify(signature, message)


def bolt3_secret(seed: bytes, index: int) -> bytes:
    for bit in reversed(range(48)):
        if index >> bit & 1:
            seed = sha(le(int.from_bytes(seed, "little") ^ 1 << bit, 32))
    return seed


def tagged(tag: str, *parts: bytes) -> bytes:
    return sha(sha(tag.encode()) * 2, *parts)


def sized(data: bytes) -> bytes:
    """Both a script's push and Bitcoin's length prefix, for the short runs used here."""
    return le(len(data), 1) + data


def leaf(script: bytes) -> bytes:
    return tagged("TapLeaf", b"\xc0", sized(script))


def branch(*pair: bytes) -> bytes:
    return tagged("TapBranch", *sorted(pair))


def pay(key: bytes) -> bytes:
    return b"\x51" + sized(key)


def taproot(root: bytes) -> bytes:
    key = coincurve.PublicKeyXOnly(UNSPENDABLE)
    key.tweak_add(tagged("TapTweak", UNSPENDABLE, root))
    return pay(key.format())


def p2wsh(script: bytes) -> bytes:
    return b"\0" + sized(sha(script))


def written(*outputs: Output) -> bytes:
    return b"".join(le(value, 8) + sized(script) for value, script in outputs)


class Tx:
    """An input is its outpoint and the output there. One sequence stands for all of them."""

    def __init__(
        self,
        inputs: list[tuple[bytes, Output]],
        outputs: list[Output],
        lock_time: int = 0,
        sequence: int | list[int] = 0,
    ) -> None:
        self.points, self.spent = zip(*inputs, strict=True)
        self.outputs, self.lock_time = outputs, le(lock_time, 4)
        each = sequence if isinstance(sequence, list) else [sequence] * len(inputs)
        self.sequences = [le(it, 4) for it in each]
        ins = b"".join(at + b"\0" + it for at, it in zip(self.points, self.sequences, strict=True))
        outs = le(len(outputs), 1) + written(*outputs)
        self.txid = sha(sha(le(2, 4), le(len(inputs), 1), ins, outs, self.lock_time))

    def output(self, index: int) -> tuple[bytes, Output]:
        return self.txid + le(index, 4), self.outputs[index]

    def bip341(self, script: bytes | None, index: int = 0, flag: int = 0) -> bytes:
        """By the key path if there is no script."""
        head = b"\0" + le(flag, 1) + le(2, 4) + self.lock_time
        path, tail = (b"\2", leaf(script) + b"\0" + b"\xff" * 4) if script else (b"\0", b"")
        hashes = [
            sha(*self.points),
            sha(*(le(value, 8) for value, _ in self.spent)),
            sha(*(sized(script) for _, script in self.spent)),
            sha(*self.sequences),
            sha(written(*self.outputs)),
        ]
        return tagged("TapSighash", head, *hashes, path, le(index, 4), tail)

    def bip143_all(self, script: bytes) -> bytes:
        """For a transaction with one input."""
        inputs = sha(sha(self.points[0])) + sha(sha(self.sequences[0]))
        own = self.points[0] + sized(script) + le(self.spent[0][0], 8) + self.sequences[0]
        outputs = sha(sha(written(*self.outputs)))
        return sha(sha(le(2, 4), inputs, own, outputs, self.lock_time, le(1, 4)))
