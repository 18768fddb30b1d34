// A row of `perch show peers`. docs/bgp.md lists the keys.

#include <nlohmann/json.hpp>

#include "bgp/peer.h"
#include "bgp/render.h"
#include "config/text.h"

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

json describe_max_prefix(const config::MaxPrefix& max_prefix, uint64_t routes) {
  const bool warning = routes * 100 >= uint64_t{max_prefix.limit} * max_prefix.warn_percent;
  return {{"limit", max_prefix.limit},
          {"state", routes > max_prefix.limit ? "exceeded" : (warning ? "warning" : "ok")}};
}

// What the sandbox is running, which may be behind what is stored. Options that are off are left out.
json describe_options(const config::Neighbour& neighbour) {
  json options = json::object();
  const auto add = [&]<class T>(const char* key, const T& value) {
    if (value != T{}) options[key] = value;
  };
  add("import_policy", neighbour.import_policy);
  add("export_policy", neighbour.export_policy);
  add("default_originate", neighbour.default_originate);
  add("passive", neighbour.passive);
  add("shutdown", neighbour.shutdown);
  add("graceful_restart", neighbour.graceful_restart);
  add("graceful_shutdown", neighbour.graceful_shutdown);
  add("blackhole", neighbour.blackhole);
  add("as_override", neighbour.as_override);
  add("allowas_in", neighbour.allowas_in);
  add("remove_private_as", neighbour.remove_private_as);
  add("md5", !neighbour.md5_password.empty());
  add("ttl_security", neighbour.ttl_security);
  add("send_hold_s", neighbour.send_hold_s);
  add("bfd", neighbour.bfd.has_value());
  if (neighbour.site_of_origin) add("site_of_origin", config::to_string(*neighbour.site_of_origin));
  return options;
}

}  // namespace

json Peer::describe(Time now, const routing::Table& table) const {
  const SessionSettings& settings = session_.settings();
  const routing::PeerCounts ipv4 = table.counts(id_, Family::ipv4);
  const routing::PeerCounts ipv6 = table.counts(id_, Family::ipv6);
  const Ending* ending = session_.last_error();
  json row{{"peer", to_string(settings.remote)},
           {"role", is_reflector() ? "reflector" : "customer"},
           {"vni", raw(circuit_)},
           {"asn", settings.remote_asn},
           {"local_address", to_string(settings.local)},
           {"local_asn", settings.local_asn},
           {"state", name_of(session_.state(now))},
           {"since_s", to_seconds(now - session_.changed_at())},
           {"resets", session_.resets()},
           {"received", ipv4.received + ipv6.received},
           {"accepted", ipv4.accepted + ipv6.accepted},
           {"stale", ipv4.stale + ipv6.stale},
           {"advertised", ipv4.advertised + ipv6.advertised},
           {"last_error", ending != nullptr ? to_string(*ending) : ""},
           {"counters", describe_counters(counters_)}};
  if (ending != nullptr) row["last_error_age_s"] = to_seconds(now - ending->at);
  if (!is_reflector()) row["options"] = describe_options(config_.neighbour());
  if (const Channel* channel = session_.established()) {
    row["session"] = describe_channel(*channel);
    row["session"]["end_of_rib_received"] = awaited_.empty();
    row["session"]["end_of_rib_sent"] = !owes_end_of_rib_;
  }
  if (advertised_rd() != configured_rd()) row["replacement_rd"] = config::to_string(advertised_rd());
  if (stale_.deadline() != kNever) row["stale_timer_s"] = to_seconds(stale_.deadline() - now);
  if (const Time until = session_.idle_until(); until > now && until != kNever) {
    row["retry_in_s"] = to_seconds(until - now);
  }
  if (const auto max_prefix = config_.neighbour().max_prefix) {
    row["max_prefix"] = describe_max_prefix(*max_prefix, received_routes(table));
  }
  return row;
}

Advertisement Peer::explain(const Prefix& prefix, const routing::Table& table) const {
  Advertisement row{key().address, is_reflector()};
  if (!exporting_) {
    row.reason = session_.established() == nullptr ? "the session is down" : "a graceful restart defers it";
    return row;
  }
  routing::ExportReport report = table.explain_export(id_, prefix);
  row.reason = std::move(report.reason);
  row.terms = std::move(report.terms);
  row.in_step = !table.has_updates(id_);
  if (!report.offer) return row;
  const routing::Offer offer{prefix.family(), report.offer->learned_by, report.offer->attributes,
                             report.offer->edit};
  const auto [refusal, removed] = explain_rendering(report.offer->rewrite, offer);
  if (!refusal.empty()) {
    row.reason = refusal;
    return row;
  }
  if (!removed.empty()) row.reason += "; vpn.backbone_filter removes " + removed;
  row.attributes = offer.attributes;
  return row;
}

}  // namespace perch::bgp
