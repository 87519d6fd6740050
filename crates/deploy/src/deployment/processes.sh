# shellcheck shell=sh disable=SC2154
# Runs as root on one host. It prints each node that is installed there, whether it runs, and the admin
# address that it has left on its disk. It follows no link that a node may have planted.
set -eu
for unit in "$root"/systemd/*.service; do
    [ -e "$unit" ] || continue
    node=${unit##*/tallyfern-}
    node=${node%.service}
    case $node in
    chain | chain.0) disk=chain ;;
    *) disk=data/$node ;;
    esac
    if systemctl is-active --quiet "${unit##*/}"; then
        left=$(dd "if=$root/$disk/admin.toml" iflag=nofollow,nonblock bs=4k count=1 2>/dev/null || true)
        echo "tallyfern-node $node runs $(echo "$left" | sed -n '1s/^address = "\([][0-9a-f.:]*\)"$/\1/p')"
    else
        echo "tallyfern-node $node stopped"
    fi
done
