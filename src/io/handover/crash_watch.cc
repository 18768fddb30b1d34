#include "io/handover/crash_watch.h"

#include "ownership/timing.h"

namespace perch::io {
namespace {

// A restart must still fit into the 6 s for which a hold time of 9 s can be relied on.
constexpr Duration kTimeForOthers = 3s;
constexpr Duration kSilence = kTimeForOthers + 1s;

// A deputy also speaks for a thread that will never have the core again.
constexpr Duration kLongestHang = 30s;

bool allows(uint32_t hold_s) { return hold_s * 2s >= 3 * kSilence; }

}  // namespace

void CrashWatch::configure(const config::Router& config) {
  const config::Customer& customer = config.customer;
  can_wait_ = allows(customer.vpn.hold_s != 0 ? customer.vpn.hold_s : config.site.hold_s) &&
              std::ranges::all_of(customer.neighbours, allows, &config::Neighbour::hold_s);
}

void CrashWatch::set_bfd_silence(Duration silence) { has_hasty_bfd_ = silence < kSilence; }

void CrashWatch::set_short_hold(uint32_t hold_s) { has_hasty_peer_ = hold_s != 0 && !allows(hold_s); }

void CrashWatch::on_last_words(Time now, Incarnation host, bool conceal) {
  hangs_.erase(host);
  // After a hang, the wait that has begun goes on.
  const bool was_stuck = stuck_ && stuck_->host == host;
  const Time until =
      was_stuck ? std::max(stuck_->wait_until, now + ownership::kReportInterval) : now + kTimeForOthers;
  if (crashed_.try_emplace(host, until).second && conceal && can_wait()) concealed_ = host;
}

void CrashWatch::on_stuck(Time now, Incarnation host) {
  if (!can_wait()) return;
  if (!stuck_ || stuck_->host != host) stuck_ = {.host = host, .wait_until = now + kTimeForOthers};
  stuck_->lapses_at = now + ownership::kDownAfter;
}

void CrashWatch::on_hang(Time now, Incarnation host) {
  hangs_.try_emplace(host, Hang{.began_at = now}).first->second.lapses_at = now + ownership::kHostLost;
}

Time CrashWatch::poll(Time now) {
  std::erase_if(crashed_, [now](const auto& entry) { return now >= entry.second; });
  if (concealed_ && !crashed_.contains(*concealed_)) concealed_.reset();
  if (stuck_ && now >= stuck_->lapses_at) stuck_.reset();
  if (stuck_) stuck_->is_awaited = now < stuck_->wait_until;
  Time next = stuck_ ? stuck_->lapses_at : kNever;
  if (has_stuck_host()) next = std::min(next, stuck_->wait_until);
  for (const auto& [host, until] : crashed_) next = std::min(next, until);
  std::erase_if(hangs_, [now](const auto& entry) { return now >= entry.second.lapses_at; });
  hangs_a_host_ = false;
  for (const auto& [host, hang] : hangs_) {
    hangs_a_host_ |= now < hang.began_at + kLongestHang;
    next = std::min(next, hang.lapses_at);
  }
  return next;
}

}  // namespace perch::io
