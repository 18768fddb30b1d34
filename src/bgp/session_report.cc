#include "bgp/session_report.h"

#include <nlohmann/json.hpp>

namespace perch::bgp {
namespace {

using nlohmann::json;

json names_of(AfiSafiSet kinds) {
  json names = json::array();
  for (const AfiSafi kind : kAfiSafis) {
    if (kinds.has(kind)) names.push_back(name_of(kind));
  }
  return names;
}

json describe_restart(const Open& open) {
  if (!open.graceful_restart) return nullptr;
  return {{"restart_s", open.graceful_restart->restart_s},
          {"notification", open.graceful_restart->notification},
          {"families", names_of(open.graceful_restart->families)},
          {"long_lived_s", open.long_lived ? open.long_lived->stale_s : 0}};
}

json describe_channel(const Channel& channel) {
  const tcp::Connection& tcp = channel.tcp();
  return {{"router_id", to_string(channel.received().router_id)},
          {"hold_s", channel.hold_time().count()},
          {"families", names_of(channel.families())},
          {"four_byte_as", channel.received().four_byte_as},
          {"route_refresh", channel.received().route_refresh},
          {"restart_sent", describe_restart(channel.sent())},
          {"restart_received", describe_restart(channel.received())},
          {"local_port", tcp.tuple().local_port},
          {"remote_port", tcp.tuple().remote_port},
          {"round_trip_ms", to_millis(tcp.round_trip())},
          {"retransmissions", tcp.retransmissions()},
          {"unread_bytes", tcp.readable().size()},
          {"unacknowledged_bytes", tcp.unacknowledged()}};
}

json describe_counters(const PeerCounters& counters) {
  return {{"updates_received", counters.updates_received},
          {"treated_as_withdrawn", counters.treated_as_withdrawn},
          {"attributes_discarded", counters.attributes_discarded},
          {"last_damaged_attribute", raw(counters.last_damaged)},
          {"bad_signatures", counters.bad_signatures},
          {"bad_ttls", counters.bad_ttls}};
}

}  // namespace

json describe_session(Time now, const Session& session, const PeerCounters& counters) {
  const SessionSettings& settings = session.settings();
  const Ending* ending = session.last_error();
  json row{{"peer", to_string(settings.remote)},
           {"asn", settings.remote_asn},
           {"local_address", to_string(settings.local)},
           {"local_asn", settings.local_asn},
           {"state", name_of(session.state(now))},
           {"since_s", to_seconds(now - session.changed_at())},
           {"resets", session.resets()},
           {"discontinuity_id", session.discontinuity_id()},
           {"last_error", ending != nullptr ? to_string(*ending) : ""},
           {"counters", describe_counters(counters)}};
  if (ending != nullptr) row["last_error_age_s"] = to_seconds(now - ending->at);
  if (const Time reset = session.unexplained_reset_at(); reset != kNever)
    row["unexplained_reset_s"] = to_seconds(now - reset);
  if (const Channel* channel = session.established()) row["session"] = describe_channel(*channel);
  if (session.is_held_down(now)) row["held_down"] = true;
  if (const Time until = session.idle_until(); until > now && until != kNever)
    row["retry_in_s"] = to_seconds(until - now);
  return row;
}

PeerStatistics statistics_of(Time now, const Session& session, const PeerCounters& counters) {
  return {.name = to_string(session.settings().remote),
          .is_established = session.established() != nullptr,
          .since = now - session.changed_at(),
          .resets = session.resets(),
          .updates_received = counters.updates_received};
}

nlohmann::json describe_max_prefix(const config::MaxPrefix& max_prefix, uint64_t routes) {
  const bool warning = routes * 100 >= uint64_t{max_prefix.limit} * max_prefix.warn_percent;
  return {{"limit", max_prefix.limit},
          {"state", routes > max_prefix.limit ? "exceeded" : (warning ? "warning" : "ok")}};
}

}  // namespace perch::bgp
