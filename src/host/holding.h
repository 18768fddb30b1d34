#pragma once

#include "host/journal.h"
#include "host/publishing/fib_history.h"
#include "host/transfer.h"

namespace perch::host {

// A host's copy of a sandbox, where it stands, and the copies that others are taking of it.
class Holding {
 public:
  Holding(CustomerId customer, Surroundings& host) : customer_(customer), host_(host) {}
  ~Holding() { discard(); }
  Holding(const Holding&) = delete;

  // Null until there is one.
  [[nodiscard]] sandbox::Sandbox* sandbox() const { return sandbox_.get(); }
  Journal& journal() { return journal_; }
  [[nodiscard]] const Journal& journal() const { return journal_; }

  // The sandbox has written or replayed that batch.
  void append(Time now, Position position, Buffer batch);

  FibHistory& fib_history() { return fib_history_; }

  void replace(std::unique_ptr<sandbox::Sandbox> sandbox, Position position,
               bool is_from_other_build = false);

  // After an error there is no sandbox.
  Result<> apply_checkpoint(Time now, Position position, Bytes checkpoint);

  // The sandbox's present state was saved by another build.
  [[nodiscard]] bool is_from_other_build() const { return checkpoint_reader_ != nullptr; }

  // Some host of another build is taking a copy, or follows.
  [[nodiscard]] bool has_other_builds() const;

  // It still forwards, but nobody may resume from it or copy it.
  void mark_astray();

  // Config from the controller is kept here until the sandbox has it.
  void assign(config::Router config);
  [[nodiscard]] const config::Router* unapplied_config();
  [[nodiscard]] config::Router latest_config() const {
    return assigned_ ? *assigned_ : sandbox_->config().unpack();
  }

  // Its long lists may be left out.
  [[nodiscard]] const config::Router& latest_outline() const {
    return assigned_ ? *assigned_ : sandbox_->config().outline();
  }

  void on_fetch(Time now, runtime::StreamId stream, const Fetch& fetch);
  void end_upload(runtime::StreamId stream);
  [[nodiscard]] bool has_uploads() const { return !uploads_.empty(); }
  [[nodiscard]] Time upload_due_at() const;
  [[nodiscard]] bool has_urgent_upload(Time now) const;
  void upload(Time now);

  // As in Upload, for any of them.
  [[nodiscard]] Time brakes_until() const;

  // Only an owner can brake its routes. A follower sends the receiver there instead.
  void end_losing_uploads(Time now);

 private:
  [[nodiscard]] size_t journal_limit(Time now) const;
  void discard();
  void end_uploads();
  void note_fib_changes(Time now);

  CustomerId customer_;
  Surroundings& host_;
  std::unique_ptr<sandbox::Sandbox> sandbox_;
  Journal journal_;
  FibHistory fib_history_;
  std::unique_ptr<config::Router> assigned_;
  std::vector<Upload> uploads_;
  std::unique_ptr<sandbox::CheckpointReader> checkpoint_reader_;
};

}  // namespace perch::host
