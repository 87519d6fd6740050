"""Has public tools judge a daemon: Schemathesis its interface, and Standard Webhooks its posts.

Usage: conform.py PROGRAM
"""

import json
import queue
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from rig import Daemon, Network, network
from standardwebhooks import Webhook

POSTS: queue.Queue[tuple[bytes, dict[str, str]]] = queue.Queue()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        POSTS.put((self.rfile.read(int(self.headers["content-length"])), dict(self.headers)))
        self.send_response_only(204)
        self.end_headers()


def check_webhook(net: Network, firm: Daemon) -> None:
    server = HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    secret = net.wallet("firm", "webhook", "add", "shop", f"http://127.0.0.1:{server.server_port}/")
    order = firm.call("PUT", "/v1/orders/2027-w01", {"amount": "25.50 KES", "memo": "चाय"})
    net.wallet("buyer", "pay", order["request"], "--wait=90")
    states: list[str] = []
    while "paid" not in states:
        post = Webhook(secret).verify(*POSTS.get(timeout=90))
        states = [event.get("order_state") for event in post["events"]]


def check_interface(net: Network, firm: Daemon, invoice: str) -> None:
    """No generator hits on an invoice or an address, so real ones are given as examples."""
    document = firm.call("GET", "/openapi.json")
    payment = {"to": invoice, "amount": "500"}
    examples = {
        "NewPayment": payment,
        "NewBatch": {"rows": [payment]},
        "NewWithdrawal": {"address": net.wallet("buyer", "deposit", "--offline"), "amount": "5000"},
    }
    for name, example in examples.items():
        document["components"]["schemas"][name]["examples"] = [example]
    (net.folder / "openapi.json").write_text(json.dumps(document))
    settings = Path(__file__).resolve().with_name("schemathesis.toml")
    command = ["schemathesis", f"--config-file={settings}", "run", "openapi.json"]
    command += [f"--url={firm.url}", f"--header=Authorization: Bearer {firm.token}"]
    # After a close the wallet has nothing to spend, so that comes last.
    for choice in ["--exclude-operation-id=close", "--include-operation-id=close"]:
        subprocess.run([*command, choice], cwd=net.folder, check=True)
    if not firm.call("GET", "/v1/history?payments=out")["lines"]:
        sys.exit("no call of the tool's has paid anything")


def main() -> None:
    with network(Path(sys.argv[1]), "--replicas=1", "--block-ms=200") as net:
        net.new_wallet("firm", 10**9, 0)
        invoice, firm = net.new_wallet("buyer", 10**6, 1), net.serve("firm")
        check_webhook(net, firm)
        check_interface(net, firm, invoice)


if __name__ == "__main__":
    main()
