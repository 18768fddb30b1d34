# Sourced by the other scripts. Moves to the top of the repository.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# An ordinary user's lacks nft, ethtool and the routing daemons. tests/conftest.py does the same for a bare pytest.
PATH=$PATH:/usr/sbin:/sbin

# A compiler takes up to a gigabyte.
memory_gb=$(awk '/^MemTotal/ { print int($2 / 1048576) }' /proc/meminfo)
jobs=${JOBS:-$(($(nproc) < memory_gb + 1 ? $(nproc) : memory_gb + 1))}

# So that another checkout finds this one's objects in the cache.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

# configure FOLDER [CMAKE OPTION...]
configure() {
  cmake -S . -B "$@" -G Ninja --log-level=WARNING >/dev/null
}
