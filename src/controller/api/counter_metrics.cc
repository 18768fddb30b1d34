#include "controller/api/counter_metrics.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "forwarding/drop.h"
#include "proto/control.pb.h"

namespace perch::controller {
namespace {

// A family's samples must stand together, but they come by customer. So each family has a text of its own.
class Family {
 public:
  Family(const char* name, const char* help) : name_(name), help_(help) {}

  void add(const std::string& labels, const absl::AlphaNum& value) {
    absl::StrAppend(&samples_, "perch_", name_, "{", labels, "} ", value, "\n");
  }

  void move_to(std::string& text) {
    if (samples_.empty()) return;
    absl::StrAppend(&text, "# HELP perch_", name_, " ", help_, "\n# TYPE perch_", name_,
                    name_.ends_with("_total") ? " counter\n" : " gauge\n", samples_);
    std::string().swap(samples_);
  }

 private:
  std::string name_;
  std::string help_;
  std::string samples_;
};

std::string escaped(const std::string& value) {
  return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

// The way to the backbone has no name, and a customer's own circuit may be named "core".
std::string label_of(const proto::Counts::Circuit& circuit) {
  if (circuit.name().empty()) return "core";
  return circuit.name() == "core" ? "customer:core" : escaped(circuit.name());
}

std::string seconds_in(uint64_t ms) {
  return absl::StrCat(ms / 1000, ".", absl::Dec(ms % 1000, absl::kZeroPad3));
}

class CircuitFamilies {
 public:
  void add(const std::string& customer, const proto::Counts::Circuit& circuit, uint64_t gap_ms,
           std::string_view more_labels = {}) {
    const std::string labels = absl::StrCat("customer=\"", customer, "\",circuit=\"", label_of(circuit), "\"",
                                            std::string(more_labels));
    received_bytes_.add(labels, circuit.received_bytes());
    received_packets_.add(labels, circuit.received_packets());
    sent_bytes_.add(labels, circuit.sent_bytes());
    sent_packets_.add(labels, circuit.sent_packets());
    since_.add(labels, seconds_in(circuit.discontinuity_ms()));
    if (gap_ms != 0) gap_.add(labels, seconds_in(gap_ms));
    for (const auto& [reason, count] : circuit.drops()) {
      const std::string name(to_string(static_cast<forwarding::Drop>(reason)));
      dropped_.add(absl::StrCat(labels, ",reason=\"", name, "\""), count);
    }
  }

  void move_to(std::string& text) {
    for (Family* family :
         {&received_bytes_, &received_packets_, &sent_bytes_, &sent_packets_, &dropped_, &since_, &gap_})
      family->move_to(text);
  }

 private:
  Family received_bytes_{"circuit_received_bytes_total", "Of Ethernet frames from the circuit."};
  Family received_packets_{"circuit_received_packets_total", "Frames from the circuit."};
  Family sent_bytes_{"circuit_sent_bytes_total", "Of Ethernet frames to the circuit."};
  Family sent_packets_{"circuit_sent_packets_total", "Frames to the circuit."};
  Family dropped_{"circuit_dropped_packets_total", "Frames that were dropped."};
  Family since_{"circuit_discontinuity_time_seconds", "When the circuit's counters last started from zero."};
  Family gap_{"circuit_gap_time_seconds", "When they last went on without some packets, or may have."};
};

class PeerFamilies {
 public:
  void add(const std::string& customer, const proto::CounterPage::Peer& peer) {
    const std::string labels = absl::StrCat("customer=\"", customer, "\",peer=\"", escaped(peer.address()),
                                            "\",side=\"", peer.is_on_core() ? "core" : "customer", "\"");
    established_.add(labels, peer.is_established() ? 1 : 0);
    since_.add(labels, peer.since_s());
    resets_.add(labels, peer.resets());
    updates_.add(labels, peer.updates_received());
    received_.add(labels, peer.routes_received());
    accepted_.add(labels, peer.routes_accepted());
    advertised_.add(labels, peer.routes_advertised());
  }

  void move_to(std::string& text) {
    for (Family* family : {&established_, &since_, &resets_, &updates_, &received_, &accepted_, &advertised_})
      family->move_to(text);
  }

 private:
  Family established_{"peer_established", "Whether the BGP session is up."};
  Family since_{"peer_state_seconds", "For how long it has been up, or down."};
  Family resets_{"peer_resets_total", "Times that it has gone down."};
  Family updates_{"peer_updates_received_total", "UPDATE messages from the peer."};
  Family received_{"peer_routes_received", "Routes from the peer, stale and filtered ones included."};
  Family accepted_{"peer_routes_accepted", "Those of them that the import policy accepts."};
  Family advertised_{"peer_routes_advertised", "Routes that the peer has been sent."};
};

}  // namespace

std::string metrics_text(const ScrapedCounters& counters) {
  absl::flat_hash_map<CustomerId, std::string> unseen(counters.names.begin(), counters.names.end());
  CircuitFamilies circuits;
  PeerFamilies peers;
  proto::CounterPage page;
  for (const std::string& serialized : counters.pages) {
    if (!page.ParseFromString(serialized)) continue;
    for (const proto::CounterPage::Customer& customer : page.customers()) {
      // One that moved during the scrape may be in the pages of two nodes.
      const auto named = unseen.extract(CustomerId{customer.id()});
      if (!named) continue;
      for (const auto& [key, circuit] : customer.counts().circuits())
        circuits.add(named.mapped(), circuit, customer.counts().gap_ms());
      for (const proto::CounterPage::Peer& peer : customer.peers()) peers.add(named.mapped(), peer);
    }
  }
  // A series goes to the latest customer of its name.
  absl::flat_hash_set<std::string> names;
  for (const auto& [id, name] : counters.names) names.insert(name);
  for (auto each = counters.deleted.rbegin(); each != counters.deleted.rend(); ++each) {
    const auto& [name, at_ms, serialized] = **each;
    proto::Counts counts;
    if (!counts.ParseFromString(serialized)) continue;
    const std::string more =
        names.insert(name).second ? "" : absl::StrCat(",deleted=\"", seconds_in(at_ms), "\"");
    for (const auto& [key, circuit] : counts.circuits())
      circuits.add(escaped(name), circuit, counts.gap_ms(), more);
  }
  std::string text = absl::StrCat(
      "# HELP perch_scrape_missing_customers Those that this scrape lacks, as they were moving or down.\n"
      "# TYPE perch_scrape_missing_customers gauge\nperch_scrape_missing_customers ",
      unseen.size(), "\n");
  circuits.move_to(text);
  peers.move_to(text);
  return text;
}

}  // namespace perch::controller
