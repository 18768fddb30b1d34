#pragma once

// Keeps a session to one of the site's caches, trying them in order, and keeps the last complete data until
// it expires (RFC 8210, 6 and 10). It is handed its bytes and time; daemon/rpki_source.h has the socket.

#include "rpki/rtr_session.h"
#include "rpki/source.h"

namespace perch::rpki {

class Client {
 public:
  static constexpr Duration kLongestLoad = 30s;  // for which sandboxes wait, however slowly a cache sends

  void set_caches(Time now, const std::vector<Endpoint>& caches);

  // What an earlier process had. It serves as an old cache's data does. Call it after the first set_caches().
  void inherit(std::shared_ptr<const VrpTable> vrps, Time expires_at);
  [[nodiscard]] Time expires_at() const { return expires_at_; }

  // The cache to be connected to. Between two connections there is a call after which it is none.
  [[nodiscard]] std::optional<Endpoint> cache() const;
  void on_bytes(Time now, Bytes bytes);
  void on_failure(Time now, std::string_view cause);
  Buffer take_output() { return std::exchange(output_, {}); }

  void poll(Time now);
  [[nodiscard]] Time next_deadline() const;

  [[nodiscard]] const Snapshot& snapshot() const { return snapshot_; }

 private:
  void after_session_step(Time now, const Result<>& outcome);

  std::vector<Endpoint> caches_;
  size_t place_ = 0;  // of the cache that is, or will next be, in use
  uint8_t version_ = RtrSession::kNewestVersion;
  std::optional<RtrSession> session_;
  Buffer output_;
  std::vector<std::string> failures_;  // in this round of the caches
  bool has_left_slow_cache_ = false;   // likewise
  Time connect_at_ = kNever;
  Duration back_off_{};
  Time loads_until_{};
  Time expires_at_{};
  Snapshot snapshot_;
};

}  // namespace perch::rpki
