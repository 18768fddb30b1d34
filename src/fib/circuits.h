#pragma once

// Writes the records that follow from a customer's config, and reads their counters.

#include <absl/functional/function_ref.h>

#include "config/site.h"
#include "fib/fib.h"
#include "fib/trie_writer.h"

namespace perch::fib {

class Circuits {
 public:
  Circuits(Fib& fib, CustomerId customer);
  Circuits(const Circuits&) = delete;
  ~Circuits();

  // False if the memory has run out, and only a part has been applied.
  [[nodiscard]] bool configure(const config::Router& config);

  // In order. It holds for the circuits of later configs too.
  void set_dark(std::vector<Vni> dark);

  // Frees the circuits and ACLs that configure() has removed, once no table leads to them.
  void free_removed();

  void take_counts(absl::FunctionRef<void(const Counts&)> add);

  [[nodiscard]] Ref vrf() const { return vrf_; }
  [[nodiscard]] size_t bytes() const { return account_.bytes(); }

  // --- For a table's adjacencies

  [[nodiscard]] Vni core_vni() const { return core_vni_; }
  [[nodiscard]] Ref find(Vni vni) const;
  [[nodiscard]] std::vector<Vni> with_several_switches() const;
  [[nodiscard]] uint64_t way_to(Vni vni, Ipv4Address its_switch) const;  // see Adjacency::way
  [[nodiscard]] const std::vector<Ipv4Address>& gateways() const { return gateways_; }

  [[nodiscard]] const std::vector<Ipv4Address>& admitted_asbrs() const { return admitted_asbrs_; }
  [[nodiscard]] const std::vector<Ipv4Address>& asbrs() const { return asbrs_; }
  [[nodiscard]] bool is_asbr(Ipv4Address pe) const { return std::ranges::count(asbrs_, pe) != 0; }

  // Whether packets for that PE are handed to it, and not to a gateway.
  [[nodiscard]] bool is_on_core(Ipv4Address pe) const;

 private:
  struct Entry {
    Ref record = 0;
    Ref traffic = 0;  // as in the record, which is seldom in the cache
    std::vector<Endpoint> switches;
    Traffic taken{};  // the sum of all lanes, when it was last read
  };
  using Acls = absl::btree_map<std::string, Ref>;

  bool add_acls(const config::Customer& customer, Acls& acls);
  bool set_prefixes(Ref& root, const std::vector<KeyPrefix>& prefixes);
  bool set_addresses(const config::Router& config);
  bool set_circuit(const config::Circuit& circuit, const Acls& acls);
  void remove_circuits(absl::FunctionRef<bool(Vni)> is_gone);
  void set_index(Ref ref, bool is_present);
  Counts take_counts(Vni vni, Entry& entry, bool with_drops);

  Fib& fib_;
  Account account_;
  Ref vrf_;
  absl::btree_map<Vni, Entry> entries_;
  std::vector<Entry> removed_;
  std::vector<Vni> dark_;
  std::vector<Counts> last_counts_;  // of circuits that have been freed
  uint64_t used_lanes_ = 0;          // all that have been VrfRecord::counting_lanes
  std::vector<Ref> acls_;
  std::vector<Ref> removed_acls_;
  Vni core_vni_{};
  Prefix core_subnet_;
  std::vector<Ipv4Address> gateways_;
  std::vector<Ipv4Address> reflectors_;
  std::vector<Ipv4Address> asbrs_;
  std::vector<Ipv4Address> admitted_asbrs_;  // that may send to the customer
};

inline uint64_t number_of(const MacAddress& mac) {
  return uint64_t{load_be<uint32_t>(&mac.octets[0])} << 16 | load_be<uint16_t>(&mac.octets[4]);
}

}  // namespace perch::fib
