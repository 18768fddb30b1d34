// How an I/O node that is short of time shares it among the tables that it is sent.

#include "io/tables/table_receiver.h"

#include <list>

#include <gtest/gtest.h>

#include "../fib/gate.h"
#include "../node/fabric_fixture.h"
#include "io/datapath/dispatcher.h"
#include "io/underlay/reachability.h"

namespace perch::io {
namespace {

class BusyTableReceiver : public node::FabricTest {
 protected:
  BusyTableReceiver() { network.present_load = {.is_overloaded = true, .is_behind = true}; }

  Customer& add_customer(const ownership::Process& its_gate, const ownership::Process& standby) {
    const auto id = static_cast<uint8_t>(customers.size() + 1);
    Customer& customer = customers.emplace_back(self.incarnation, CustomerId{id}, fabric, nullptr);
    const config::Router config = fib::config_of(id);
    customer.attachment = Attachment(config);
    customer.counters.configure(config, 0);
    configure_vrf(fib, customer, config);
    customer.state = Customer::State::assigned;
    customer.gate.assign(network.time, {{ownership::kFirstEpoch, its_gate, host.self, std::nullopt, standby}},
                         std::nullopt);
    customer.gate.on_signal(network.time, host.self, ownership::Ready{ownership::kFirstEpoch});
    customer.gate.poll(network.time);
    send(customer, fib::Offer{});
    return customer;
  }

  void send(Customer& customer, decltype(fib::Message::body) body) {
    const Buffer message = save(fib::Message{fib::StreamNumber{1}, std::move(body)});
    tables.on_record(network.time, *watch, customer,
                     {{wire::RecordKind::table, customer.id, ownership::kFirstEpoch}, message});
  }

  void fill_window(Customer& customer, uint32_t routes_in_chunk) {
    for (uint32_t chunk = 0; chunk < fib::kWindowChunks; ++chunk) {
      fib::Update update = chunk == 0 ? fib::table_of(static_cast<uint8_t>(customer.id)) : fib::Update{};
      // The first is too large to be applied as it arrives, so the rest wait behind it.
      for (uint32_t route = 0; route < (chunk == 0 ? kFullChunk : routes_in_chunk); ++route) {
        const Ipv4Address address{0x14000000 + (chunk * kFullChunk + route) * 129};
        update.routes.push_back({{IpAddress::from(address), 32}, fib::kToEast});
      }
      send(customer, fib::Chunk{.sequence = chunk + 1,
                                .start = chunk == 0 ? fib::Chunk::Start::replace : fib::Chunk::Start::none,
                                .update = fib::encode(update)});
    }
  }

  void load_standbys_tables() {
    for (int count = 0; count < 20; ++count) fill_window(add_customer(other, self), kFullChunk);
  }

  size_t rounds_to_apply_window(const Customer& customer) {
    size_t rounds = 0;
    for (; customer.table.stream->applied < fib::kWindowChunks && rounds < 1000; ++rounds)
      tables.poll(network.time);
    return rounds;
  }

  uint64_t chunks_applied() const {
    uint64_t chunks = 0;
    for (const Customer& customer : customers) chunks += customer.table.stream->applied;
    return chunks;
  }

  static constexpr uint32_t kFullChunk = 200;

  const ownership::Process& self = gate.self;
  const ownership::Process other{"io-1", Incarnation{3}, {{3}, 7400}};
  node::Wiretap& network = gate.network;
  node::Fabric& fabric = gate.fabric;
  Drops drops;
  fib::Fib fib;
  wire::SwitchMtus mtus;
  Egress egress{network, 9000, mtus, drops};
  node::Agenda agenda;
  Reachability paths{self.node, network, 1, Duration{}};
  BfdEngine bfd{fabric, network, egress, paths, agenda, 1};
  std::list<Customer> customers;
  TableReceiver tables{fabric, network, fib, drops, agenda, bfd};
};

TEST_F(BusyTableReceiver, ChangesThatSegmentsWaitForPassTheTablesOfStandbys) {
  load_standbys_tables();
  Customer& own = add_customer(self, other);
  ASSERT_EQ(own.gate.epoch(), ownership::kFirstEpoch);
  fill_window(own, /*routes_in_chunk=*/2);
  EXPECT_LE(rounds_to_apply_window(own), 3U);
}

TEST_F(BusyTableReceiver, ARoundTakesOneFullChunkOfEachKind) {
  load_standbys_tables();
  Customer& own = add_customer(self, other);
  fill_window(own, kFullChunk);
  EXPECT_EQ(rounds_to_apply_window(own), fib::kWindowChunks);
  EXPECT_EQ(chunks_applied(), 2 * fib::kWindowChunks);
}

}  // namespace
}  // namespace perch::io
