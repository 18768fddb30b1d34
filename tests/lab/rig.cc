#include "rig.h"

#include <gtest/gtest.h>

#include "config/document.h"
#include "lab/scenario/parse.h"

namespace perch::lab {
namespace {

constexpr Endpoint kGate{{0x7f000101}, 4789};

Scenario scenario_of(const std::string& groups, const std::string& load, uint32_t sites) {
  const auto scenario =
      parse_scenario(fmt::format("name: test\nfleet: {{sites: {}}}\ncustomers: {}\nload: {}\nrun_s: 1\n",
                                 sites, groups, load),
                     "test");
  if (!scenario) throw std::invalid_argument(scenario.error().message);
  return *scenario;
}

Endpoint switch_address(SwitchId id) { return {{static_cast<uint32_t>(0x7f000201 + id.index())}, 4789}; }

}  // namespace

Underlay underlay_for(uint32_t sites) {
  Underlay underlay;
  for (uint32_t site = 0; site < sites; ++site) {
    const auto at = [&](SwitchRole role) { return switch_address({site, role}); };
    underlay.push_back({{kGate},
                        {{at(SwitchRole::customers),
                          {at(SwitchRole::reflector_0), at(SwitchRole::reflector_1)},
                          at(SwitchRole::rogue)}}});
  }
  return underlay;
}

bool Rig::Frame::is_data() const {
  const auto packet = wire::parse_ip(*wire::parse_ethernet(bytes));
  return packet && packet->protocol == wire::Protocol::udp && packet->traffic_class == 0;
}

std::optional<tcp::Segment> Rig::Frame::segment() const {
  const auto packet = wire::parse_ip(*wire::parse_ethernet(bytes));
  if (!packet || packet->protocol != wire::Protocol::tcp) return std::nullopt;
  return tcp::decode(packet->source, packet->destination, packet->payload);
}

class Rig::Sink final : public wire::FrameSink {
 public:
  Sink(std::vector<Frame>& frames, uint32_t site) : frames_(frames), site_(site) {}

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return frames_.emplace_back(Frame{site_, port, Buffer(size), kGate}).bytes;
  }

 private:
  std::vector<Frame>& frames_;
  uint32_t site_;
};

template <class Call>
void Rig::call(CustomerIndex customer, Call&& call) {
  const auto found = sandboxes_.find(customer);
  if (found == sandboxes_.end()) return;
  Sink sink(outbound_, plan_.customer(customer).name.site);
  call(*found->second, sandbox::Output{sink, sink});
}

Rig::Rig(const std::string& groups, const std::string& load, uint32_t sites)
    : plan_(scenario_of(groups, load, sites), 1),
      underlay_(underlay_for(sites)),
      shard_(plan_, underlay_, 0, [this](SwitchId from, std::span<const Datagram> datagrams) {
        for (const Datagram& datagram : datagrams)
          inbound_.push_back({from, datagram.peer, copy_of(datagram.bytes)});
      }) {
  for (const CustomerPlan& customer : plan_.customers()) start(customer.index);
}

config::Router Rig::router_config(CustomerIndex customer, const nlohmann::json& entry) {
  const nlohmann::json text{{"site", site_config(plan_, underlay_, plan_.customer(customer).name.site)},
                            {"customers", nlohmann::json::array({entry})}};
  const auto document = config::parse_document(text.dump());
  if (!document) throw std::invalid_argument(to_string(document.error()));
  return {CustomerId{customer + 1}, Revision{++revision_}, *document->site, document->customers.front()};
}

void Rig::start(CustomerIndex customer, std::optional<Duration> outage) {
  const auto config = router_config(customer, customer_config(plan_, underlay_, customer, 0, false));
  sandboxes_[customer] = std::make_unique<sandbox::Sandbox>(now_, config, revision_);
  call(customer, [&](sandbox::Sandbox& sandbox, sandbox::Output out) { sandbox.restart(now_, outage, out); });
}

void Rig::remove(CustomerIndex customer) {
  call(customer, [&](sandbox::Sandbox& sandbox, sandbox::Output out) { sandbox.shut_down(now_, out); });
  kill(customer);
}

void Rig::configure(CustomerIndex customer, ConfigVersion version,
                    const std::function<void(nlohmann::json&)>& edit) {
  nlohmann::json entry = customer_config(plan_, underlay_, customer, version, false);
  if (edit) edit(entry);
  const auto config = router_config(customer, entry);
  call(customer,
       [&](sandbox::Sandbox& sandbox, sandbox::Output out) { sandbox.configure(now_, config, out); });
}

void Rig::begin() {
  for (const Time limit = now_ + 30s; now_ < limit && !shard_.progress().converged();) run_for(50ms);
  EXPECT_EQ(shard_.progress().example, "");
  shard_.start_load(now_);
}

Record Rig::finish() {
  shard_.stop_load(now_);
  for (const Time limit = now_ + 5s; now_ < limit && !shard_.progress().quiet();) run_for(50ms);
  return shard_.finish(now_);
}

void Rig::run_for(Duration time) {
  for (const Time end = now_ + time; now_ < end; now_ += 1ms) step();
}

void Rig::add_lane() {
  shard_.add_lane(1 + shard_.lanes().size(), [this](SwitchId from) {
    return Switch::Shortcut{[this, from](Endpoint to, Bytes datagram) {
      inbound_.push_back({from, to, copy_of(datagram)});
      return true;
    }};
  });
}

void Rig::step() {
  for (Lane& lane : shard_.lanes()) lane.poll(now_);
  if (now_ >= shard_ran_at_ + shard_turn) shard_.poll(shard_ran_at_ = now_);
  for (const auto& [from, to, datagram] : std::exchange(inbound_, {})) {
    if (from.role == SwitchRole::rogue) continue;
    if (cross_backbone(from, to, datagram)) continue;
    const SwitchId id = from;
    std::ignore = wire::for_each_frame(datagram, [&](Vni vni, Bytes bytes) {
      to_sandbox(id.site, {{vni, switch_address(id).address}, bytes});
    });
  }
  for (const auto& each : sandboxes_) {
    call(each.first, [&](sandbox::Sandbox& sandbox, sandbox::Output out) {
      if (sandboxes_work && sandbox.has_work(true)) sandbox.work(now_, 1000, out);
      if (sandbox.next_deadline() <= now_) sandbox.poll(now_, out);
      if (sandbox.has_journal()) std::ignore = sandbox.take_journal(now_, false);
    });
  }
  for (Frame& frame : std::exchange(outbound_, {})) doctor ? doctor(std::move(frame)) : deliver(frame);
}

bool Rig::cross_backbone(SwitchId from, Endpoint to, Bytes datagram) {
  for (SwitchId id{0, from.role}; id.site < underlay_.size(); ++id.site) {
    if (switch_address(id) != to) continue;
    if (!backbone_drops || !backbone_drops(from, id))
      shard_.on_datagram(now_, id, switch_address(from), datagram);
    return true;
  }
  return false;
}

void Rig::to_sandbox(uint32_t site, const wire::Frame& frame) {
  if (overhear) overhear({site, frame.port, copy_of(frame.bytes), {}});
  if (loses && loses({site, frame.port, copy_of(frame.bytes), {}})) return;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  for (const CustomerPlan& customer : plan_.customers()) {
    const bool on_its_circuit = raw(frame.port.vni) - raw(customer.first_vni) < customer.routers;
    const bool to_its_mac = frame.port.vni == kCoreVni && ethernet->destination == sandbox_mac(customer);
    if (customer.name.site != site || !(on_its_circuit || to_its_mac)) continue;
    call(customer.index,
         [&](sandbox::Sandbox& sandbox, sandbox::Output out) { sandbox.on_frame(now_, frame, out); });
  }
}

void Rig::deliver(const Frame& frame) {
  Buffer datagram(wire::kVxlanHeaderBytes);
  Writer header(datagram);
  wire::write_vxlan(header, frame.port.vni);
  append(datagram, frame.bytes);
  for (const auto role : {SwitchRole::reflector_0, SwitchRole::reflector_1, SwitchRole::customers}) {
    const SwitchId id{frame.site, role};
    const bool on_circuit = (frame.port.vni == kCoreVni) == (role != SwitchRole::customers);
    if (on_circuit && (frame.port.via == Ipv4Address{} || frame.port.via == switch_address(id).address)) {
      shard_.on_datagram(now_, id, frame.gate, datagram);
    }
  }
}

std::string faults_in(const Record& record) {
  const Figures total = record.total();
  std::string text;
  for (const auto& [name, count] :
       std::initializer_list<std::pair<const char*, uint64_t>>{{"lost", total.packets_lost},
                                                               {"duplicated", total.packets_duplicated},
                                                               {"reordered", total.packets_reordered},
                                                               {"misdelivered", total.packets_misdelivered},
                                                               {"corrupted", total.packets_corrupted},
                                                               {"resets", total.session_resets},
                                                               {"backbone_updates", total.backbone_updates},
                                                               {"customer_updates", total.customer_updates},
                                                               {"wrong_routes", total.wrong_routes},
                                                               {"stale_accepted", total.stale_accepted},
                                                               {"late_frames", total.late_frames},
                                                               {"config_lost", total.config_lost}}) {
    if (count != 0) text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, count);
  }
  return text;
}

std::string evidence_in(const Record& record) {
  std::string text;
  for (const Incident& incident : record.incidents) {
    text += fmt::format("{:.3f} s, customer {}: {}\n", to_seconds(incident.at), incident.customer,
                        incident.evidence);
  }
  return text;
}

}  // namespace perch::lab
