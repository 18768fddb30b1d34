#pragma once

#include <string>

#include "base/bytes.h"

namespace perch::bgp {

// The error code in the high byte and the subcode in the low one (RFC 4271, 4.5, and the IANA registry).
enum class ErrorCode : uint16_t {
  not_synchronised = 0x0101,
  bad_message_length = 0x0102,
  bad_message_type = 0x0103,
  malformed_open = 0x0200,
  unsupported_version = 0x0201,
  bad_peer_as = 0x0202,
  bad_identifier = 0x0203,
  unsupported_parameter = 0x0204,
  unacceptable_hold_time = 0x0206,
  unsupported_capability = 0x0207,
  malformed_attribute_list = 0x0301,
  unrecognised_well_known = 0x0302,
  optional_attribute_error = 0x0309,
  invalid_network = 0x030a,
  hold_timer_expired = 0x0400,
  unexpected_in_open_sent = 0x0501,
  unexpected_in_open_confirm = 0x0502,
  unexpected_in_established = 0x0503,
  prefix_limit = 0x0601,
  shut_down = 0x0602,
  deconfigured = 0x0603,
  administrative_reset = 0x0604,
  connection_rejected = 0x0605,
  config_change = 0x0606,
  collision = 0x0607,
  out_of_resources = 0x0608,
  hard_reset = 0x0609,
  bfd_down = 0x060a,
  send_hold_timer_expired = 0x0800,
};

struct Notification {
  ErrorCode code{};
  Buffer data;

  bool operator==(const Notification&) const = default;
};

// Says that routes must not be kept, to a peer that would otherwise keep them (RFC 8538, 3.1).
Notification as_hard_reset(const Notification& cause);

// The code within a hard reset, or else the notification's own.
ErrorCode cause_of(const Notification& notification);

// A Cease with an operator's text (RFC 9003), which is cut to the 255 bytes that fit.
Notification with_message(ErrorCode code, std::string_view message);

// In words, with the cause of a hard reset and the operator's text of RFC 9003.
std::string to_string(const Notification& notification);

}  // namespace perch::bgp
