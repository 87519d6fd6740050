"""An app's calls for numbers and contacts, on a network of its own that has a registrar."""

import socket
import subprocess
from pathlib import Path

import pytest
from conftest import KEY, MARKS, PATIENCE_MS, PROGRAM, cluster, network_of, sync_until
from tallyfern import Status, Wallet, WalletError, is_number


def test_a_number_is_looked_up_saved_and_paid_with_no_registrar(tmp_path: Path) -> None:
    def run(*words: str) -> str:
        done = subprocess.run([PROGRAM, *words], cwd=tmp_path, capture_output=True, check=True)
        return done.stdout.decode().strip()

    with cluster(tmp_path / "tallyfern-data") as directory:
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        code = run("registrar", "init", "--country", "KE", "--address", address)
        run("policy", "--registrar", code)
        run("wallet", "new", "--wait", "90")
        run("registrar", "add", "0712345678", run("wallet", "invoice"), "Amina Otieno")
        buyer = Wallet.create(str(tmp_path / "buyer.wallet"), KEY, MARKS, network_of(directory))
        buyer.find_deposits(PATIENCE_MS, 10_000)
        sync_until(buyer, lambda: buyer.balance().status == Status.OPEN)

        serve = [PROGRAM, "registrar", "serve", "--http", "127.0.0.1:0"]
        with subprocess.Popen(serve, cwd=tmp_path, stdout=subprocess.PIPE) as registrar:
            try:
                assert b"Serving on" in registrar.stdout.readline()
                found = buyer.look_up("+254 712-345678")
                with pytest.raises(WalletError.BadInput, match="not registered"):
                    buyer.look_up("0712345679")
            finally:
                registrar.kill()
        assert (found.number, found.name) == ("+254712345678", "Amina Otieno")
        assert is_number(found.number)
        assert not is_number(found.request)
        buyer.save_contact(found.request)
        with pytest.raises(WalletError.NotReady):
            buyer.look_up(found.number, 500)

        paid = buyer.pay(1, buyer.contact("0712 345678").request, 325)
        assert (paid.sale.payee_number, paid.sale.name.is_certified) == (found.number, True)
        buyer.remove_contact(found.number)
        assert buyer.contacts() == []
