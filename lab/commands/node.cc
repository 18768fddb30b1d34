// `node`: one machine of a run across machines.

#include <fstream>

#include <netdb.h>

#include "base/archive.h"
#include "lab/commands/conclusion.h"
#include "lab/operator/terminal.h"
#include "lab/part/record_file.h"
#include "lab/steps/conductor.h"
#include "runtime/system.h"

namespace perch::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestWithoutOperator = 10min;
constexpr Duration kSaveInterval = 1s;
constexpr Duration kPulseInterval = 100ms;

Result<std::vector<Ipv4Address>> look_up(const std::vector<std::string>& names) {
  std::vector<Ipv4Address> addresses;
  for (const std::string& name : names) {
    const addrinfo wanted{.ai_family = AF_INET};
    addrinfo* found = nullptr;
    if (::getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0)
      return fail("'{}' has no IPv4 address", name);
    addresses.push_back(runtime::to_endpoint(*reinterpret_cast<const sockaddr_in*>(found->ai_addr)).address);
    ::freeaddrinfo(found);
  }
  return addresses;
}

// Such a step needs reflectors and customers on switches of their own.
bool singles_out_peers(const Step& step) {
  const auto names_peers = [](const Selector& selector) {
    return selector.kind == Selector::Kind::node && !is_perchd(selector.node.role);
  };
  const auto has_peers = [&](const Selectors& side) { return std::ranges::any_of(side, names_peers); };
  return is_network_fault(step) && std::ranges::any_of(selectors_of(step.action), has_peers);
}

// The machine may lose its power at any moment.
Result<> replace_file(const fs::path& file, Bytes bytes) {
  const fs::path draft = fs::path(file).replace_extension(".draft");
  std::error_code error;
  const bool written = static_cast<bool>(std::ofstream(draft) << text_of(bytes) << std::flush);
  if (written) fs::rename(draft, file, error);
  if (!written || error) return fail("cannot write {}", file.string());
  return Ok{};
}

// One process's turn at playing one machine's part. Each turn has a record file of its own.
class Turn {
 public:
  Turn(const Plan& plan, const Layout& layout, const Options& options, const NodeOptions& node_options,
       Ipv4Address operator_address, const Workspace& workspace)
      : plan_(plan),
        layout_(layout),
        options_(options),
        node_(node_options),
        operator_address_(operator_address),
        machine_{.workspace = workspace, .logs = node_.out, .linger = plan.scenario().lab.linger},
        file_(node_.out /
              fmt::format("machine-{}-{:08x}{}", node_.index, runtime::random_bits() >> 32, kRecordEnding)) {
    if (options.pin) machine_.cores = Cores::pin(layout.daemons_on(node_.index), layout.fleet());
  }

  Result<> lead() {
    machine_.keys = make_keys(layout_.fleet(), options_.insecure);
    const bool borrowed = !node_.context.empty();
    const Result<Contexts> sites =
        borrowed ? security::read_context(node_.context) : admin_contexts(layout_, machine_.keys);
    if (!sites) return sites.error();
    if (sites->size() != layout_.fleet().sites)
      return fail("{} does not have the scenario's {} sites", node_.context.string(), layout_.fleet().sites);
    if (Result<> opened = open(runtime::random_bits()); !opened) return opened;
    say("To look on from here: export PERCH_CONFIG={}", write_fleet_file(*sites, node_.out).string());
    const Result<std::unique_ptr<Bulletin>> bulletin =
        Bulletin::open(run_, machine_.keys, plan_, layout_, operator_address_, *part_);
    if (!bulletin) return bulletin.error();
    if (borrowed) (*bulletin)->expect_only_peers();
    const auto announce = [] {
      say("Time 0 is {:.3f} in Unix time.", to_seconds(std::chrono::system_clock::now().time_since_epoch()));
    };
    const History history = conduct(plan_, layout_, **bulletin,
                                    {.sample = options_.sample, .at_zero = announce, .sites = *sites});
    PartRecord record = part_->record();
    record.history = history;
    if (Result<> kept = keep_or_hand_out(record, **bulletin); !kept || history.broken_off.empty())
      return kept;
    return Error{history.broken_off};
  }

  Result<> follow() {
    // The cues so far say whether its daemon should be running at all.
    const Result<News> past = ask();
    if (!past) return past.error();
    machine_.keys = past->keys;
    if (Result<> opened = open(past->run.id); !opened) return opened;
    if (layout_.daemons_on(node_.index).empty() && !past->cues.empty())
      return fail("peers cannot rejoin a run");
    if (Result<> taken = take(*past); !taken) return taken;
    if (finished_) return Ok{};
    if (Result<> on = part_->switch_on(); !on) return on;

    for (Time saved{}, felt{}; !finished_;) {
      const Time now = runtime::monotonic_now();
      if (now - felt > kPulseInterval || std::exchange(new_phase_, false)) {
        inquiry_.pulse = part_->pulse();
        felt = now;
      }
      if (now - saved > kSaveInterval) {
        if (Result<> kept = keep(part_->record()); !kept) return kept;
        saved = now;
      }
      const Result<News> news = ask();
      if (Result<> taken = news ? take(*news) : news.error(); !taken) return taken;
    }
    const Result<> kept = keep(part_->record());
    const Result<> helped = see_operator_off();
    return kept ? helped : kept;
  }

 private:
  Result<> open(uint64_t run) {
    run_ = RunLabel::of(run, plan_, layout_);
    // A controller finds its disk again after a restart, but never one of another run.
    machine_.data =
        fs::absolute(node_.data.empty() ? node_.out : node_.data) / fmt::format("run-{:016x}", run);
    std::error_code error;
    for (const fs::path& folder : {node_.out, machine_.data}) {
      if (!fs::create_directories(folder, error) && error) return fail("cannot create {}", folder.string());
    }
    Result<std::unique_ptr<Part>> part = Part::open(plan_, layout_, machine_, node_.index);
    if (!part) return part.error();
    part_ = *std::move(part);
    return Ok{};
  }

  Result<News> ask() {
    std::optional<News> news;
    wait_for([&] { return (news = subscription_.inquire(inquiry_)).has_value(); }, kLongestWithoutOperator,
             500ms);
    if (interrupted()) return fail("interrupted");
    if (!news) return fail("the operator's machine, {}, does not answer", operator_address_);
    return *news;
  }

  Result<> take(const News& news) {
    if (news.run != run_)
      return fail("the operator is in another run, or has another scenario, seed or address list");
    for (const auto& [cue, at] : news.cues) {
      if (!fits(cue, plan_)) return fail("the operator speaks of what is not in the scenario");
      part_->give(cue, at);
      ++inquiry_.seen;
      if (const auto* phase = std::get_if<cue::Phase>(&cue)) {
        new_phase_ = true;
        finished_ = *phase == cue::Phase::finished;
      }
    }
    return Ok{};
  }

  Result<> keep(const PartRecord& record) const { return replace_file(file_, pack({run_, record}, plan_)); }

  Result<> keep(const Piece& piece) const {
    return replace_file(
        node_.out / fmt::format("operator-{:016x}-{}{}", piece.run, piece.number, kPieceEnding), save(piece));
  }

  // The whole is given up only when every piece is safe.
  Result<> keep_or_hand_out(const PartRecord& record, Bulletin& bulletin) const {
    const Buffer whole = pack({run_, record}, plan_);
    if (Result<> kept = replace_file(file_, whole); !kept || whole.size() <= kRecordBytes) return kept;
    for (const Piece& piece : bulletin.hand_out(whole)) {
      if (Result<> kept = keep(piece); !kept) return kept;
    }
    std::error_code error;
    fs::remove(file_, error);
    return Ok{};
  }

  // Confirms the last cue, and stays for as long as the operator might have a piece for this machine.
  Result<> see_operator_off() {
    for (;;) {
      const std::optional<News> news = subscription_.inquire(inquiry_);
      if (!news || news->run != run_ || interrupted()) return Ok{};
      if (!news->piece) continue;
      if (Result<> kept = keep(*news->piece); !kept) return kept;
      inquiry_.kept_piece = true;
    }
  }

  const Plan& plan_;
  const Layout& layout_;
  const Options& options_;
  const NodeOptions& node_;
  Ipv4Address operator_address_;
  Machine machine_;
  fs::path file_;
  RunLabel run_;
  std::unique_ptr<Part> part_;
  Subscription subscription_{operator_address_};
  Inquiry inquiry_{node_.index};
  bool new_phase_ = false;
  bool finished_ = false;
};

}  // namespace

int node(const Scenario& scenario, const Options& options, const NodeOptions& node_options) {
  const Result<std::vector<Ipv4Address>> machines = look_up(node_options.addresses);
  if (!machines) return give_up(machines.error(), kBadInput);
  if (node_options.index >= machines->size())
    return give_up(fail("there is no machine {} in the list", node_options.index), kBadInput);
  // A plan applies `with_borders`.
  Result<Layout> layout = Layout::on_machines(Plan(scenario, 1).scenario().fleet, *machines);
  if (!layout) return give_up(layout.error(), kBadInput);
  if (std::ranges::none_of(scenario.steps, singles_out_peers)) layout->join_switches();
  const Plan plan(scenario, layout->shards());
  const Result<std::unique_ptr<Workspace>> workspace = Workspace::create();
  if (!workspace) return give_up(workspace.error());
  catch_interrupts();

  Turn turn(plan, *layout, options, node_options, machines->back(), **workspace);
  const Result<> played = node_options.index + 1 == machines->size() ? turn.lead() : turn.follow();
  if (!played) return give_up(played.error());
  say("Machine {} has played its part. Give `perch-lab report` the --out folders of all machines.",
      node_options.index);
  return kHeld;
}

}  // namespace perch::lab
