#pragma once

// Keeps one I/O node's table equal to an owner's sandbox, for one epoch.
//
//   closed -> offered -> answered -> open      A Reset closes it, and a gap in the log makes a new offer.

#include "forwarding/publisher.h"
#include "host/publishing/fib_history.h"
#include "host/publishing/send_window.h"

namespace perch::host {

// An owner's sandbox, with all of its inputs in the journal.
struct TableSource {
  forwarding::FibSource entries;
  const FibHistory& history;
  Position head;
  Revision revision{};  // every entry has been through this config, or a later one
  bool is_recovering = false;
  bool may_change_gate = false;  // so every node should know at once that its table has reached `head`
};

class TableStream {
 public:
  TableStream(node::Fabric& fabric, TableLinks& links, node::Watch node, CustomerId customer, Epoch epoch,
              bool is_to_gate)
      : window_(fabric, links, std::move(node), customer, epoch),
        is_to_gate_(is_to_gate),
        may_be_in_use_(is_to_gate) {}

  void on_message(Time now, const fib::Message& message);

  // Sends what is due, a few chunks at most, and adds their cost to `spent`. Returns when to call it again.
  // `to_gate` may be this stream. Otherwise it must have been polled first.
  Time poll(Time now, const TableSource& source, const TableStream& to_gate, Cost& spent);

  // The last batch whose segments may leave, as the node forwards by nothing older (rule 9).
  [[nodiscard]] uint64_t applied_through(const TableSource& source) const;

  // Some that the gate has from before a restart. Give them to the sandbox before the next poll().
  std::vector<fib::Neighbour> take_last_neighbours();

  // The node has last routes, and answers questions about them.
  [[nodiscard]] bool shares_last_routes() const;
  void ask(const fib::LookupRequest& request) { window_.send(request); }

  [[nodiscard]] Incarnation node() const { return window_.node(); }
  [[nodiscard]] bool may_be_in_use() const { return may_be_in_use_; }
  [[nodiscard]] bool is_walking() const { return publisher_ && publisher_->is_walking(); }
  [[nodiscard]] uint64_t cursor() const { return publisher_ ? publisher_->cursor() : UINT64_MAX; }

 private:
  enum class State : uint8_t { closed, offered, answered, open };

  void on_page(const fib::Ack& ack);
  void offer(Time now, const TableSource& source);
  void open(const TableSource& source, const TableStream& to_gate);
  [[nodiscard]] fib::TableState table_state(Time now, const TableSource& source) const;
  [[nodiscard]] Time next_chunk_at(Time now, const TableSource& source) const;
  Cost send_chunk(Time now, const TableSource& source);

  SendWindow window_;
  State state_ = State::closed;
  bool is_to_gate_;
  bool may_be_in_use_;  // the node has not said otherwise since it could last have begun to forward
  bool has_opened_ = false;
  bool is_wanted_whole_ = false;
  bool is_overlay_ = false;   // the node has last routes, and has not been told to sweep them
  bool awaits_copy_ = false;  // of the gate's last routes, before which the node applies no chunk
  fib::Chunk::Start start_ = fib::Chunk::Start::none;  // of the next chunk
  Time offer_at_{};
  fib::Answer answer_;
  std::optional<fib::Answer> first_answer_;
  std::optional<forwarding::Publisher> publisher_;
  fib::TableState sent_;
  std::optional<fib::Neighbour> wants_neighbours_after_;  // until the sandbox has been given them all
  std::vector<fib::Neighbour> last_neighbours_;           // the page after that
  uint64_t applied_through_ = 0;
  Time behind_since_ = kNever;  // the node may lack a change that was made then
};

}  // namespace perch::host
