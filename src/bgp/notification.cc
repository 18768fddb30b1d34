#include "bgp/notification.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/ids.h"
#include "base/legible.h"
#include "base/reader.h"
#include "base/writer.h"

namespace perch::bgp {
namespace {

constexpr std::pair<ErrorCode, std::string_view> kNames[] = {
    {ErrorCode::not_synchronised, "connection not synchronised"},
    {ErrorCode::bad_message_length, "bad message length"},
    {ErrorCode::bad_message_type, "bad message type"},
    {ErrorCode::malformed_open, "malformed OPEN"},
    {ErrorCode::unsupported_version, "unsupported version"},
    {ErrorCode::bad_peer_as, "bad peer AS"},
    {ErrorCode::bad_identifier, "bad BGP identifier"},
    {ErrorCode::unsupported_parameter, "unsupported optional parameter"},
    {ErrorCode::unacceptable_hold_time, "unacceptable hold time"},
    {ErrorCode::unsupported_capability, "unsupported capability"},
    {ErrorCode::malformed_attribute_list, "malformed attribute list"},
    {ErrorCode::unrecognised_well_known, "unrecognised well-known attribute"},
    {ErrorCode::optional_attribute_error, "optional attribute error"},
    {ErrorCode::invalid_network, "invalid network field"},
    {ErrorCode::hold_timer_expired, "hold timer expired"},
    {ErrorCode::unexpected_in_open_sent, "unexpected message in OpenSent"},
    {ErrorCode::unexpected_in_open_confirm, "unexpected message in OpenConfirm"},
    {ErrorCode::unexpected_in_established, "unexpected message in Established"},
    {ErrorCode::prefix_limit, "maximum number of prefixes reached"},
    {ErrorCode::shut_down, "administrative shutdown"},
    {ErrorCode::deconfigured, "peer de-configured"},
    {ErrorCode::administrative_reset, "administrative reset"},
    {ErrorCode::connection_rejected, "connection rejected"},
    {ErrorCode::config_change, "other configuration change"},
    {ErrorCode::collision, "connection collision"},
    {ErrorCode::out_of_resources, "out of resources"},
    {ErrorCode::hard_reset, "hard reset"},
    {ErrorCode::bfd_down, "BFD down"},
    {ErrorCode::send_hold_timer_expired, "send hold timer expired"},
};

std::string name_of(ErrorCode code) {
  for (const auto& [known, name] : kNames) {
    if (known == code) return std::string(name);
  }
  return fmt::format("error {}/{}", raw(code) >> 8, raw(code) & 0xff);
}

std::string describe(ErrorCode code, Reader data) {
  if (code == ErrorCode::shut_down || code == ErrorCode::administrative_reset) {
    const Bytes text = data.take(data.u8());
    if (!text.empty()) return fmt::format("{} \"{}\"", name_of(code), legible(text_of(text)));
  }
  return name_of(code);
}

}  // namespace

Notification as_hard_reset(const Notification& cause) {
  Notification wrapped{ErrorCode::hard_reset};
  Appender out(wrapped.data);
  out.u16(raw(cause.code));
  out.bytes(cause.data);
  return wrapped;
}

ErrorCode cause_of(const Notification& notification) {
  return notification.code == ErrorCode::hard_reset ? ErrorCode{Reader(notification.data).u16()}
                                                    : notification.code;
}

Notification with_message(ErrorCode code, std::string_view message) {
  Notification notification{code};
  if (message.empty()) return notification;
  message = message.substr(0, UINT8_MAX);
  Appender data(notification.data);
  data.u8(static_cast<uint8_t>(message.size()));
  data.bytes(bytes_of(message));
  return notification;
}

std::string to_string(const Notification& notification) {
  Reader data(notification.data);
  if (notification.code != ErrorCode::hard_reset || data.remaining() < 2) {
    return describe(notification.code, data);
  }
  const ErrorCode cause{data.u16()};
  return fmt::format("{} (hard reset)", describe(cause, data));
}

}  // namespace perch::bgp
