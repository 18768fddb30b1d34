#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/check.h"
#include "sandbox/show.h"
#include "sandbox/state.h"

namespace perch::sandbox {
namespace {

using nlohmann::json;

Result<> read_argument(Question& question, const std::string& key, const std::string& text) {
  if (key == "prefix") {
    question.address = IpAddress::parse(text);
    if (question.address) return Ok{};
    question.within = Prefix::parse(text);
    if (!question.within) return fail("prefix: '{}' is neither a prefix nor an address", text);
    question.within = question.within->network();
  } else if (key == "peer") {
    question.peer = IpAddress::parse(text);
    if (!question.peer) return fail("peer: '{}' is not an address", text);
  } else if (key == "view") {
    constexpr std::array<std::string_view, 3> kViews{"table", "received", "advertised"};
    const auto* view = std::ranges::find(kViews, text);
    if (view == kViews.end()) return fail("view: '{}' is not table, received or advertised", text);
    question.view = static_cast<Question::View>(view - kViews.begin());
  } else if (key == "circuit") {
    question.circuit = text;
  } else if (key == "after") {
    question.after = text;
  } else {
    return fail("unknown argument '{}'; there are prefix, peer, view, after and limit", key);
  }
  return Ok{};
}

Result<Question> read_question(const json& arguments) {
  if (!arguments.is_null() && !arguments.is_object()) return fail("the arguments must be an object");
  Question question;
  for (const auto& [key, value] : arguments.items()) {
    if (key == "limit") {
      if (!value.is_number_integer() || value < 1) return fail("limit: must be a number above zero");
      question.limit = std::min(value.get<size_t>(), Question::kSliceRows);
    } else if (!value.is_string()) {
      return fail("{}: must be a string", key);
    } else if (const auto read = read_argument(question, key, value.get<std::string>()); !read) {
      return read.error();
    }
  }
  if (question.view == Question::View::advertised && !question.peer)
    return fail("peer: is needed to show what is advertised");
  if (question.view != Question::View::advertised && !question.circuit.empty())
    return fail("circuit: goes only with what is advertised");
  return question;
}

// `debts` are those of the gate's policers, which have seen every packet that ours have; see proto::Counts.
forwarding::Meters with_debts(Time now, forwarding::Meters meters, const forwarding::Interfaces& interfaces,
                              const json& debts) {
  for (const json& debt : debts) {
    const forwarding::Interface* on = interfaces.find(Vni{debt.value("circuit", uint64_t{0})});
    if (on == nullptr) continue;
    auto& [in, out] = meters.circuits[on->index].policers;
    for (const auto& [name, bucket] : {std::pair{"in", &in.all},
                                       {"priority_in", &in.priority},
                                       {"out", &out.all},
                                       {"priority_out", &out.priority},
                                       {"data", &meters.data}}) {
      if (debt.value("bucket", "") == name)
        bucket->paid_until = now + Duration(debt.value("ahead_ns", int64_t{0}));
    }
  }
  return meters;
}

Result<json> trace(Time now, const ControlPlane& control, const forwarding::Forwarder& own,
                   const wire::SwitchMtus& mtus, json arguments) {
  // A client's arguments are all strings, so these can only be the leader's.
  json debts = json::array();
  if (arguments.contains("debts") && arguments["debts"].is_array()) {
    debts = std::move(arguments["debts"]);
    arguments.erase("debts");
  }
  const forwarding::Interfaces& interfaces = *control.links().interfaces();
  forwarding::Forwarder forwarder(control.links(), control.table());
  forwarder.share_gate_routes_of(own);
  PERCH_CHECK(forwarder.set_meters(with_debts(now, own.meters(), interfaces, debts)));
  return show_trace(now, control.table(), interfaces, forwarder, mtus, arguments);
}

// The leader gives each customer's import targets. A peer with RT constraint sends their routes unasked, and
// one that is down has none to send.
json show_awaited(const border::Border& border, const json& arguments) {
  std::vector<const border::PagedSet<border::Target>*> discarded;
  border.visit_peers_outside([&](const border::Peer& peer) {
    const bgp::Channel* channel = peer.session().established();
    if (channel == nullptr || channel->families().has(bgp::AfiSafi::rt_constraint)) return;
    if (const auto& targets = border.rib().discarded_targets(peer.address()); !targets.empty())
      discarded.push_back(&targets);
  });
  const auto is_discarded = [&](const json& target) {
    return target.is_number_unsigned() && std::ranges::any_of(discarded, [&](const auto* targets) {
             return targets->contains(border::Target{target.get<uint64_t>()}) ||
                    targets->contains(border::kEveryTarget);
           });
  };
  json answer{{"has_discarded", !discarded.empty()}, {"customers", json::array()}};
  for (const auto& [name, targets] : arguments.items()) {
    if (std::ranges::any_of(targets, is_discarded)) answer["customers"].push_back(name);
  }
  return answer;
}

}  // namespace

Result<bgp::PeerKey> Question::first_row() const {
  if (after.empty()) return bgp::PeerKey{};
  const std::pair<std::string, std::string> parts = absl::StrSplit(after, absl::MaxSplits('-', 1));
  const auto address = IpAddress::parse(parts.second);
  uint64_t vni = 0;
  if (!address || !absl::SimpleAtoi(parts.first, &vni)) return bad_cursor();
  return bgp::PeerKey{Vni{vni}, *address};
}

Error Question::bad_cursor() const { return fail("after: '{}' is not the `next` of a page", after); }

Result<json> Sandbox::query(Time now, std::string_view what, const json& arguments,
                            const wire::SwitchMtus& mtus) const {
  const ControlPlane& control = state_->control;
  if (what == "bmp") return control.speaker().describe_monitor();
  const forwarding::Interfaces& interfaces = *control.links().interfaces();
  if (what == "trace") return trace(state_->clock(now), control, state_->forwarder, mtus, arguments);
  if (what == "awaited" && control.border() != nullptr) return show_awaited(*control.border(), arguments);
  const auto question = read_question(arguments);
  if (!question) return question.error();

  if (what == "peers") return show_peers(state_->clock(now), control, *question);
  if (what == "history") return show_history(state_->clock(now), control.history(), *question);
  if (const border::Border* border = control.border()) {
    if (what == "routes") return show_routes(*border, interfaces, *question);
    if (what == "claims") return show_claims(border->rib(), *question);
    if (what == "explain")
      return fail("a border has no policies to explain; show its routes, or ask a customer");
  }
  if (what == "routes" && question->view == Question::View::advertised)
    return show_advertised(control.table(), control.speaker(), *question);
  if (what == "routes") return show_routes(control.table(), interfaces, *question);
  if (what == "explain") return show_explanation(control.table(), interfaces, control.speaker(), *question);
  if (what == "fib") return show_fib(control.table(), interfaces, *question);
  if (what == "circuits") return show_circuits(interfaces, state_->forwarder.meters(), *question);
  if (what == "neighbours") return show_neighbours(control.links(), *question);
  return fail(
      "cannot show '{}'; there are peers, routes, history, fib, circuits, neighbours, bmp, explain and trace",
      what);
}

}  // namespace perch::sandbox
