"""An app's calls for its pass and for support, on a network of its own that requires passes."""

import socket
import subprocess
from pathlib import Path

from conftest import KEY, MARKS, PATIENCE_MS, PROGRAM, cluster, network_of, sync_until
from tallyfern import Status, Wallet


def test_an_app_shows_its_id_gets_a_pass_and_reads_a_code_to_support(tmp_path: Path) -> None:
    def run(*words: str) -> str:
        done = subprocess.run([PROGRAM, *words], cwd=tmp_path, capture_output=True, check=True)
        return done.stdout.decode().strip()

    with cluster(tmp_path / "tallyfern-data") as directory:
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        code = run("registrar", "init", "--country", "KE", "--address", address)
        limits = ["--payment", "300", "--day", "900", "--balance", "50000"]
        run("policy", "--registrar", code, "--tier", "basic", *limits, "--passes", "on")
        wallet = Wallet.create(str(tmp_path / "own.wallet"), KEY, MARKS, network_of(directory))
        assert wallet.own_pass() is None
        run("registrar", "pass", wallet.wallet_id(), "--tier", "basic")

        serve = [PROGRAM, "registrar", "serve", "--http", "127.0.0.1:0"]
        with subprocess.Popen(serve, cwd=tmp_path, stdout=subprocess.PIPE) as registrar:
            try:
                assert b"Serving on" in registrar.stdout.readline()
                wallet.find_deposits(PATIENCE_MS, 10_000)
                sync_until(wallet, lambda: wallet.balance().status == Status.OPEN)
            finally:
                registrar.kill()
        own = wallet.own_pass()
        assert (own.tier, own.payment_limit, own.is_suspended) == ("basic", 300, False)

        wallet.pay(1, wallet.request(None, "").invoice, 301)
        sync_until(wallet, lambda: wallet.balance().sending == 0)
        assert "limit for one payment" in run("support", wallet.support_code())
