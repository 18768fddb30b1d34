#include "daemon/rpki_file.h"

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "base/random.h"
#include "daemon/files.h"

namespace perch::daemon {
namespace {

using WallTime = std::chrono::system_clock::time_point;

// Without tags: a build that lays it out otherwise finds it damaged, and asks a cache.
struct Saved {
  WallTime saved_at;
  WallTime expires_at;
  std::vector<Endpoint> caches;
  uint64_t digest = 0;
  std::vector<rpki::Vrp> vrps;
};

// It covers the times too, or damage could make old data last for years.
uint64_t digest_of(const rpki::VrpTable& table, WallTime saved_at, WallTime expires_at) {
  return mix(mix(table.digest() + saved_at.time_since_epoch().count()) +
             expires_at.time_since_epoch().count());
}

}  // namespace

void RpkiFile::load(Time now, const std::vector<Endpoint>& caches, rpki::Client& client) {
  const Result<std::string> text = read_file(file_);
  const std::optional<Saved> saved = text ? perch::load<Saved>(bytes_of(*text)) : std::nullopt;
  const WallTime wall = std::chrono::system_clock::now();
  if (!saved || wall >= saved->expires_at ||
      std::ranges::find_first_of(caches, saved->caches) == caches.end())
    return;
  rpki::VrpTable::Changes changes;
  for (const rpki::Vrp& vrp : saved->vrps) changes.announce(vrp);
  auto table = rpki::VrpTable().with(std::move(changes));
  if (!table || digest_of(*table, saved->saved_at, saved->expires_at) != saved->digest) return;
  spdlog::info("event=rpki_read file={:?} vrps={}", file_.string(), table->size());
  expires_at_ =
      now + (saved->expires_at - std::max(wall, saved->saved_at));  // the clock may have been set back
  client.inherit(std::make_shared<rpki::VrpTable>(*std::move(table)), expires_at_);
}

void RpkiFile::follow(Time now, const std::vector<Endpoint>& caches, const rpki::Client& client) {
  const auto& vrps = client.snapshot().vrps;
  if (!vrps || std::exchange(expires_at_, client.expires_at()) == client.expires_at()) return;
  const WallTime wall = std::chrono::system_clock::now();
  const WallTime until = wall + (expires_at_ - now);
  const Buffer bytes = save(Saved{wall, until, caches, digest_of(*vrps, wall, until), vrps->all()});
  std::error_code ignored;
  create_directories(file_.parent_path(), ignored);
  const Result<> written = replace_file(file_, text_of(bytes));
  if (!std::exchange(has_failed_, !written) && !written)
    spdlog::warn("event=rpki_not_saved cause={:?}", written.error().message);
}

}  // namespace perch::daemon
