"""An app's calls for a later directory, a wake token and news of updates."""

from collections.abc import Callable

import pytest
from conftest import PATIENCE_MS
from tallyfern import Network, Wallet, WalletError


def test_only_a_signed_directory_and_a_short_token_are_taken(
    make: Callable[..., Wallet], network: Network
) -> None:
    wallet = make("alice")
    wallet.take_directory(network.directory)
    with pytest.raises(WalletError.BadInput, match="changed after it was signed"):
        wallet.take_directory(network.directory.replace("serial = 0", "serial = 1"))
    with pytest.raises(WalletError.BadInput, match="at most 512"):
        wallet.set_wake_token(bytes(513))
    wallet.set_wake_token(bytes(512))
    assert wallet.sync(PATIENCE_MS).is_finished(), "a relay without the feature holds nothing up"
    assert wallet.update() is None
