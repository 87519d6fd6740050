# shellcheck shell=sh disable=SC2154
# Runs as root on one host, and takes one node away. Its data stays.
set -eu
units=/etc/systemd/system
unit=tallyfern-$node.service
cd "$root"
systemctl stop "$unit"
systemctl disable "$unit"
rm -f "$units/$unit" "systemd/$unit" "config/$node.toml" "config/$node.keys" "secrets/$node.secrets"
sync "$units" systemd
systemctl daemon-reload
