#include "controller/api/circuits_view.h"

#include "config/circuit_key_text.h"
#include "forwarding/drop.h"
#include "proto/control.pb.h"

namespace perch::controller {
namespace {

Json drops_view(const google::protobuf::Map<uint32_t, uint64_t>& drops) {
  Json view = Json::object();
  for (const auto& [reason, count] : drops)
    view[std::string(forwarding::to_string(static_cast<forwarding::Drop>(reason)))] = count;
  return view;
}

void add_counters(Json& row, const proto::Counts::Circuit& circuit) {
  row["received_packets"] = circuit.received_packets();
  row["received_bytes"] = circuit.received_bytes();
  row["sent_packets"] = circuit.sent_packets();
  row["sent_bytes"] = circuit.sent_bytes();
  row["drops"] = drops_view(circuit.drops());
  row["discontinuity_time_ms"] = circuit.discontinuity_ms();
}

}  // namespace

Json circuits_view(const std::string& owners_page, const std::string& gates_counts) {
  Json page = parse_shallow(owners_page);
  if (!page.is_object()) page = Json::object();
  proto::Counts counts;
  counts.ParseFromString(gates_counts);
  for (Json& row : page["circuits"]) {
    if (!row.is_object() || !row["vni"].is_number_unsigned()) continue;
    // The gate may be a revision ahead or behind.
    const auto found = counts.circuits().find(raw(config::circuit_key_in(row)));
    add_counters(row, found != counts.circuits().end() ? found->second : proto::Counts::Circuit());
  }
  page["forwarded_packets"] = counts.forwarded_packets();
  page["drops"] = drops_view(counts.drops());
  page["discontinuity_time_ms"] = counts.discontinuity_ms();
  if (counts.gap_ms() != 0) page["gap_time_ms"] = counts.gap_ms();
  return page;
}

}  // namespace perch::controller
