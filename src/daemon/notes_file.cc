#include "daemon/notes_file.h"

#include <condition_variable>
#include <optional>
#include <thread>

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "daemon/files.h"
#include "daemon/pause.h"

namespace perch::daemon {
namespace {

constexpr Duration kRetryInterval = 1s;

// The notes are the file's first line. Its folder is not ours to write, so the file cannot be replaced, and
// it is never cut short, lest a loss of power leave it empty.
class NotesFile final : public node::Notebook {
 public:
  explicit NotesFile(std::filesystem::path file) : file_(std::move(file)) {}

  [[nodiscard]] std::string read() const override {
    const auto text = read_file(file_);
    std::string notes;
    return text && absl::Base64Unescape(text->substr(0, text->find('\n')), &notes) ? notes : "";
  }

  void write(std::string notes) override {
    const std::scoped_lock lock(mutex_);
    unwritten_ = std::move(notes);
    has_news_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    bool has_failed = false;
    std::unique_lock lock(mutex_);
    while (has_news_.wait(lock, stop, [this] { return unwritten_.has_value(); })) {
      const std::string notes = unwritten_.value_or("");
      lock.unlock();
      const Result<> written = overwrite_start_of_file(file_, absl::Base64Escape(notes) + "\n");
      if (!std::exchange(has_failed, !written) && !written)
        spdlog::warn("event=notes_not_saved cause={:?}", written.error().message);
      if (!written && !pause(stop, kRetryInterval)) return;
      lock.lock();
      if (written && unwritten_ == notes) unwritten_.reset();
    }
  }

  const std::filesystem::path file_;
  std::mutex mutex_;
  std::condition_variable_any has_news_;
  std::optional<std::string> unwritten_;
  std::jthread writer_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace

std::shared_ptr<node::Notebook> open_notes_beside(const std::filesystem::path& config_file) {
  return std::make_shared<NotesFile>(absolute(config_file).replace_extension(".notes"));
}

}  // namespace perch::daemon
