#pragma once

// All of a sandbox that is journalled: the links, BGP and the routing table, behind one function of the
// input. Owner and follower run the same code, and differ only in what becomes of the frames.

#include "bgp/speaker.h"
#include "border/border.h"
#include "forwarding/links.h"
#include "routing/table.h"
#include "sandbox/journal.h"
#include "sandbox/last_words.h"
#include "sandbox/sandbox.h"

namespace perch::sandbox {

class ControlPlane {
 public:
  // `table` has been configured, or is a copy of one that has.
  ControlPlane(std::shared_ptr<const config::Packed> config, routing::Table table, uint64_t seed);

  // `time` is the sandbox's, and never goes back. Returns what Sandbox::work() does.
  // The owner gives a `validator` for input::Work, whose verdicts are known only afterwards.
  uint32_t apply(Time time, const Input& input, Output out, routing::OriginValidator* validator = nullptr);

  // Calls `action` with what speaks BGP here. In a border the speaker never starts, and the table stays
  // empty.
  auto with_bgp(const auto& action) const {
    return border_ ? action(std::as_const(*border_)) : action(speaker_);
  }

  [[nodiscard]] Time next_deadline() const {
    return std::min({links_.next_deadline(), probes_deadline(), bgp_deadline()});
  }

  // Without routine requests to neighbours and the timers of TCP and BGP, but with what those have yet to
  // send.
  [[nodiscard]] Time next_urgent_deadline() const {
    const Time of_bgp = bgp_deadline();
    return std::min(
        {links_.next_urgent_deadline(), probes_deadline(), of_bgp <= progress_.time ? of_bgp : kNever});
  }
  [[nodiscard]] const Progress& progress() const { return progress_; }

  // Changes whenever a copy may have gone on from a state behind its owner's, and so with lower counters.
  [[nodiscard]] uint32_t discontinuity_id() const { return discontinuity_id_; }

  // Null unless it is one of the latest that were carried out.
  [[nodiscard]] const bgp::ClearResult* result_of(const bgp::Clear& clear) const;

  [[nodiscard]] const bgp::Session* session_with(const routing::Adjacency& neighbour) const;
  [[nodiscard]] std::vector<fib::BfdEntry> bfd_entries() const;
  [[nodiscard]] const bgp::SessionHistory& history() const {
    return border_ ? border_->history() : speaker_.history();
  }

  // A follower seals no segments, and checks none unless the owner has found a bad one among the same inputs.
  bool take_bad_segments() { return std::exchange(checks_.have_failed, false); }
  void replay(bool has_bad_segments, const auto& apply_inputs) {
    is_replaying_ = true;
    checks_.are_skipped = !has_bad_segments;
    apply_inputs();
    is_replaying_ = false;
    checks_ = {};
  }

  // Of every frame that it has ever sent, and of where it stands now.
  [[nodiscard]] uint64_t digest() const;

  [[nodiscard]] const std::shared_ptr<const config::Packed>& config() const { return config_; }
  [[nodiscard]] const forwarding::Links& links() const { return links_; }
  [[nodiscard]] const bgp::Speaker& speaker() const { return speaker_; }
  [[nodiscard]] const border::Border* border() const { return border_.get(); }  // null for a customer
  [[nodiscard]] border::Border* border() { return border_.get(); }
  [[nodiscard]] bgp::Summary bgp_summary() const {
    return with_bgp([](const auto& bgp) { return bgp.summary(); });
  }
  [[nodiscard]] uint64_t routes() const { return border_ ? border_->rib().routes() : table_.routes(); }
  [[nodiscard]] Cost spent() const { return border_ ? border_->rib().spent() : table_.spent(); }
  bool dismantle() { return border_ ? border_->dismantle() : table_.dismantle(); }
  [[nodiscard]] const routing::Table& table() const { return table_; }
  [[nodiscard]] routing::Table& table() { return table_; }

  void set_fib_log(routing::FibLog* log) {
    table_.set_fib_log(log);
    links_.set_fib_log(log);
  }

  // Everything but the config and the table.
  template <class Archive>
  void fields(Archive& a) {
    a(progress_, sent_digest_, discontinuity_id_, links_, speaker_);
    if (border_) {
      a(*border_);
    } else {
      std::monostate no_border;  // so that the later fields have the same tags in both
      a(no_border);
    }
    a(recent_clears_);
    a.advisory(last_words_);
    a.require(kBirth <= progress_.time && progress_.time < kEndOfTime);
  }

 private:
  class Step;

  [[nodiscard]] Time probes_deadline() const {
    return std::min({last_words_.empty() ? kNever : last_words_.front().due_at,
                     links_.pes().next_deadline(table_.remote_pes()), table_.ping_at(),
                     links_.doubted_pes().next_deadline(speaker_.has_doubted_pes())});
  }
  [[nodiscard]] Time bgp_deadline() const {
    return with_bgp([](const auto& bgp) { return bgp.next_deadline(); });
  }

  std::shared_ptr<const config::Packed> config_;
  routing::Table table_;
  forwarding::Links links_;
  bgp::Speaker speaker_;
  std::unique_ptr<border::Border> border_;
  Progress progress_;
  uint64_t sent_digest_ = 0;
  uint32_t discontinuity_id_ = 0;
  std::vector<bgp::ClearResult> recent_clears_;
  std::vector<LastWord> last_words_;  // the earliest due first
  tcp::Checks checks_;                // these two are not saved
  bool is_replaying_ = false;
};

// Takes frames that go nowhere.
class Discard final : public wire::FrameSink {
 public:
  MutableBytes add_frame(wire::Port port, size_t size) override;
};

}  // namespace perch::sandbox
