// A row of `perch show peers`. docs/bgp.md lists the keys.

#include <nlohmann/json.hpp>

#include "bgp/peer.h"
#include "bgp/render.h"
#include "config/edge_checks.h"
#include "config/forms.h"

namespace perch::bgp {
namespace {

using nlohmann::json;

// What the sandbox is running, which may be behind what is stored. Options that are off are left out.
json describe_options(const config::Router& router, const config::Neighbour& neighbour) {
  json options = json::object();
  const auto add = [&]<class T>(const char* key, const T& value) {
    if (value != T{}) options[key] = value;
  };
  add("import_policy", neighbour.import_policy);
  add("export_policy", neighbour.export_policy);
  add("default_originate", neighbour.default_originate);
  add("passive", neighbour.passive);
  add("shutdown", neighbour.shutdown);
  add("shutdown_message", neighbour.shutdown_message);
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
  add("circuit", neighbour.circuit);
  add("multihop", neighbour.multihop);
  add("enforce_first_as", config::enforces_first_as(router, neighbour));
  if (const auto mode = config::origin_validation_of(router, neighbour);
      mode != config::OriginValidation::off)
    add("origin_validation", config::Form<config::OriginValidation>::print(mode));
  if (neighbour.site_of_origin) add("site_of_origin", config::to_string(*neighbour.site_of_origin));
  return options;
}

}  // namespace

PeerStatistics Peer::statistics(Time now, const routing::Table& table) const {
  const routing::PeerCounts ipv4 = table.counts(id_, Family::ipv4);
  const routing::PeerCounts ipv6 = table.counts(id_, Family::ipv6);
  PeerStatistics statistics = statistics_of(now, session_, counters_);
  if (key().address.is_link_local() && !circuit_name().empty()) statistics.name += "%" + circuit_name();
  statistics.is_on_core = is_reflector();
  statistics.routes_received = ipv4.received + ipv6.received;
  statistics.routes_accepted = ipv4.accepted + ipv6.accepted;
  statistics.routes_advertised = ipv4.advertised + ipv6.advertised;
  return statistics;
}

json Peer::describe(Time now, const routing::Table& table) const {
  const routing::PeerCounts ipv4 = table.counts(id_, Family::ipv4);
  const routing::PeerCounts ipv6 = table.counts(id_, Family::ipv6);
  json row = describe_session(now, session_, counters_);
  row.update({{"role", is_reflector() ? "reflector" : "customer"},
              {"vni", vni_of(circuit_)},
              {"received", ipv4.received + ipv6.received},
              {"accepted", ipv4.accepted + ipv6.accepted},
              {"stale", ipv4.stale + ipv6.stale},
              {"advertised", ipv4.advertised + ipv6.advertised}});
  if (!is_reflector()) row["options"] = describe_options(config_.router(), config_.neighbour());
  if (session_.established() != nullptr) {
    row["session"]["end_of_rib_received"] = helper_.awaited.empty();
    row["session"]["end_of_rib_sent"] = !owes_end_of_rib_;
  }
  if (advertised_rd() != configured_rd()) row["replacement_rd"] = config::to_string(advertised_rd());
  if (helper_.stale.deadline() != kNever) row["stale_timer_s"] = to_seconds(helper_.stale.deadline() - now);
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
  row.cost = report.cost;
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
  if (config_.is_border()) backbone().public_routes.explain(config_.router(), prefix, row);
  if (!is_sent_only_public_routes()) return row;
  row.attributes = std::exchange(row.public_copy, std::nullopt);
  if (!row.attributes) row.reason = "an Internet gateway sends its routes only to borders";
  return row;
}

}  // namespace perch::bgp
