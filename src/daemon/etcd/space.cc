#include "daemon/etcd/space.h"

#include <spdlog/spdlog.h>

#include "daemon/etcd/command.h"
#include "runtime/system.h"

namespace perch::daemon::etcd {
namespace {

constexpr int64_t kMostHistoryBytes = kQuotaBytes / 16;
constexpr Duration kRescueInterval = 5s;
constexpr Duration kRescueTimeout = 60s;

bool has_room(const pb::StatusResponse& status) {
  return status.dbsize() + static_cast<int64_t>(kMaxRequestBytes) < kQuotaBytes;
}

bool has_alarm(const pb::StatusResponse& status) {
  return std::ranges::any_of(status.errors(),
                             [](const std::string& error) { return error.find("NOSPACE") != error.npos; });
}

// Fails harmlessly if another controller was first.
void compact(Client& member, const pb::StatusResponse& status, bool wait) {
  pb::CompactionRequest request;
  request.set_revision(status.header().revision());
  request.set_physical(wait);
  (void)(wait ? member.call(&pb::KV::Stub::Compact, request, kRescueTimeout)
              : member.call(&pb::KV::Stub::Compact, request));
}

// Those of all members, as one that is down cannot withdraw its own. One that is still full raises it again.
Result<> withdraw_alarms(Client& member) {
  const auto raised = member.call(&pb::Maintenance::Stub::Alarm, {});
  if (!raised) return raised.error();
  for (const pb::AlarmMember& alarm : raised->alarms()) {
    if (alarm.alarm() != pb::NOSPACE) continue;
    pb::AlarmRequest request;
    request.set_action(pb::AlarmRequest::DEACTIVATE);
    request.set_memberid(alarm.memberid());
    request.set_alarm(pb::NOSPACE);
    if (const auto done = member.call(&pb::Maintenance::Stub::Alarm, request); !done) return done.error();
  }
  return Ok{};
}

// The quota is on the file, which only defragmenting makes smaller. The member does nothing else meanwhile.
bool rescue(Client& member, const pb::StatusResponse& status) {
  spdlog::warn("event=etcd_full size_mb={} in_use_mb={}", status.dbsize() >> 20, status.dbsizeinuse() >> 20);
  compact(member, status, /*wait=*/true);
  if (!member.call(&pb::Maintenance::Stub::Defragment, {}, kRescueTimeout)) return false;
  const auto after = member.status();
  return after && has_room(*after) && withdraw_alarms(member);
}

}  // namespace

Result<> Space::tend(Client& member, const pb::StatusResponse& status) {
  // etcd's own compaction goes by time, and a burst of large changes outruns it.
  least_in_use_ = std::min(least_in_use_, status.dbsizeinuse());
  if (owes_compaction_ || status.dbsizeinuse() > least_in_use_ + kMostHistoryBytes) {
    owes_compaction_ = false;
    compact(member, status, /*wait=*/false);
    least_in_use_ = status.dbsizeinuse();
  }
  if (!has_alarm(status) && status.dbsize() < kQuotaBytes) return Ok{};
  if (runtime::monotonic_now() >= next_rescue_) {
    const bool rescued = rescue(member, status);
    next_rescue_ = runtime::monotonic_now() + kRescueInterval;
    if (rescued) return Ok{};
  }
  return fail("etcd's database has reached its quota of {} MB (NOSPACE); trying to make room",
              kQuotaBytes >> 20);
}

}  // namespace perch::daemon::etcd
