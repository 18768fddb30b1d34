#include "rpki/client.h"

namespace perch::rpki {
namespace {

// Between rounds of the caches.
constexpr Duration kLeastBackOff = 1s;
constexpr Duration kMostBackOff = 16s;

}  // namespace

// The old caches' data stays in force until a new one has sent its own.
void Client::set_caches(Time now, const std::vector<Endpoint>& caches) {
  if (caches == caches_) return;
  if (caches_.empty() || caches.empty()) {
    snapshot_ = {.is_loading = !caches.empty()};
    loads_until_ = now + kLongestLoad;
  }
  caches_ = caches;
  place_ = 0;
  version_ = RtrSession::kNewestVersion;
  session_.reset();
  failures_.clear();
  has_left_slow_cache_ = false;
  back_off_ = kLeastBackOff;
  connect_at_ = caches.empty() ? kNever : now;
}

// It stays loading, so that sandboxes wait for fresh data if a cache has any.
void Client::inherit(std::shared_ptr<const VrpTable> vrps, Time expires_at) {
  snapshot_.vrps = std::move(vrps);
  expires_at_ = expires_at;
}

std::optional<Endpoint> Client::cache() const {
  return session_ ? std::optional(caches_[place_]) : std::nullopt;
}

void Client::on_bytes(Time now, Bytes bytes) {
  if (session_) after_session_step(now, session_->on_bytes(now, bytes));
}

void Client::poll(Time now) {
  if (now >= expires_at_) snapshot_.vrps.reset();
  // The last cache may take as long as it needs.
  if (now >= loads_until_ && std::exchange(snapshot_.is_loading, false) && place_ + 1 < caches_.size() &&
      session_) {
    has_left_slow_cache_ = true;
    return on_failure(now, "it is too slow to send its data");  // the next call connects; see cache()
  }
  if (session_) {
    after_session_step(now, session_->poll(now));
  } else if (now >= connect_at_) {
    output_ = session_.emplace(now, version_).take_output();
  }
}

Time Client::next_deadline() const {
  return std::min({session_ ? session_->next_deadline() : connect_at_, snapshot_.vrps ? expires_at_ : kNever,
                   snapshot_.is_loading ? loads_until_ : kNever});
}

void Client::after_session_step(Time now, const Result<>& outcome) {
  RtrSession& session = session_.value();
  append(output_, session.take_output());
  if (session.vrps() && now < session.expires_at()) {
    snapshot_ = {session.vrps()};
    expires_at_ = session.expires_at();
  }
  if (!outcome) on_failure(now, outcome.error().message);
}

void Client::on_failure(Time now, std::string_view cause) {
  if (!session_) return;
  const bool has_worked = session_->vrps() != nullptr;
  const bool tries_older_version = session_->was_refused_its_version();
  session_.reset();
  connect_at_ = now;
  version_ = tries_older_version ? version_ - 1 : RtrSession::kNewestVersion;
  if (tries_older_version) return;
  if (has_worked) {
    back_off_ = kLeastBackOff;
  } else {
    failures_.push_back(fmt::format("{}: {}", caches_[place_], cause));
    if (++place_ < caches_.size()) return;
    // The load goes on from the slow one, for as long as that takes.
    if (!has_left_slow_cache_) snapshot_.problem = fmt::to_string(fmt::join(failures_, "; "));
    snapshot_.is_loading = false;
  }
  place_ = 0;
  failures_.clear();
  has_left_slow_cache_ = false;
  connect_at_ = now + back_off_;
  back_off_ = std::min(2 * back_off_, kMostBackOff);
}

}  // namespace perch::rpki
