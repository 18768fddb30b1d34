#pragma once

// The router's end of one connection to a cache (RFC 8210, and version 0 of RFC 6810). It asks for all the
// data, and then for changes.

#include <memory>

#include "base/reader.h"
#include "base/time.h"
#include "rpki/vrp_table.h"

namespace perch::rpki {

class RtrSession {
 public:
  static constexpr uint8_t kNewestVersion = 1;
  static constexpr size_t kMostVrps =
      8'000'000;  // ten times the Internet's; it bounds what a cache can cost a host
  static constexpr Duration kLongestSilence = 10s;  // while we wait for an answer, or for the rest of one

  RtrSession(Time now, uint8_t version);

  // After a failure the connection is to be closed, once output() has been sent.
  Result<> on_bytes(Time now, Bytes bytes);
  Result<> poll(Time now);
  [[nodiscard]] Time next_deadline() const { return deadline_; }
  Buffer take_output() { return std::exchange(output_, {}); }

  // As of the last complete response; null before the first.
  [[nodiscard]] const std::shared_ptr<const VrpTable>& vrps() const { return vrps_; }
  [[nodiscard]] Time expires_at() const { return expires_at_; }
  [[nodiscard]] bool was_refused_its_version() const { return was_refused_its_version_; }

 private:
  enum class State : uint8_t { asking, receiving, idle };
  enum class ErrorCode : uint16_t;
  struct Pdu;

  void ask(Time now);
  Result<> on_pdu(Time now, const Pdu& pdu);
  Result<> on_notify(Time now, const Pdu& pdu);
  Result<> on_response(const Pdu& pdu);
  Result<> on_prefix(const Pdu& pdu, Family family);
  Result<> on_end_of_data(Time now, const Pdu& pdu);
  Error on_error_report(const Pdu& pdu);
  Error refuse(const Pdu& pdu, ErrorCode code, std::string_view what);

  State state_ = State::asking;
  uint8_t version_;
  std::optional<uint16_t> session_id_;
  std::optional<uint32_t> serial_;           // none while we ask for everything
  std::optional<uint32_t> notified_serial_;  // during a response
  Time deadline_{};
  Buffer input_;  // the start of a PDU
  Buffer output_;
  VrpTable::Changes changes_;
  std::shared_ptr<const VrpTable> vrps_;
  Time expires_at_{};
  bool was_refused_its_version_ = false;
};

}  // namespace perch::rpki
