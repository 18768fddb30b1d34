#!/bin/bash
# usage: make.sh BIN_FOLDER ARCHIVE.tar.xz
# Runs a site on a release's programs, and packs all that it stored, with its answers, for test_old_site.py.
set -euo pipefail
PATH=$(realpath "$1"):$PATH
archive=$(realpath "$2")
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill -INT; wait; rm -rf "$work"' EXIT
cd "$work"
export PERCH_CONFIG=keys/admin.yaml

perch init keys --site test --host host-0=127.127.0.8 --io io-0=127.127.0.10 \
  --controller controller-0=127.127.0.1 controller-1=127.127.0.2 controller-2=127.127.0.3
for node in controller-{0,1,2} host-0 io-0; do
  echo "data_dir: $work/$node" >>"keys/$node/node.yaml"
  perchd "${node%-*}" --config "keys/$node/node.yaml" 2>/dev/null &
done
until [[ $(perch status 2>/dev/null) == *healthy* ]]; do sleep 1; done

perch apply -f "$here/config.yaml" -m "the first customers"
echo 'customers: [{name: closed, vpn: {import_targets: ["64500:77"], export_targets: ["64500:77"]}}]' | perch apply -f -
perch delete customer closed
perch get config --json >before-last-change.json
sed 's/max_paths: 2/max_paths: 4/' "$here/config.yaml" | perch apply -f - -m "more paths" --wait
perch token create noc --role operator --out noc.yaml
perch token create baker --role customer --customer bakery --out baker.yaml
perch token create leaked --role admin --out leaked.yaml
perch token revoke leaked
perch backup backup
perch get config --json >config.json
perch history --json >history.json
perch token list --json >tokens.json
perch audit --json >audit.json

jobs -p | xargs kill -INT
wait
sed -i '/^data_dir:/d' keys/*/node.yaml
rm -rf controller-*/sockets controller-*/etcd/member/wal/*.tmp
truncate --size 1M controller-*/etcd/member/wal/*.wal # the rest is zeros
tar --owner 0 --group 0 --numeric-owner -cJf "$archive" -- *
