#pragma once

#include <functional>
#include <memory>
#include <vector>

namespace perch::host {

// Tables that are needed no more. Freeing a full one takes milliseconds, so it is done a slice at a time.
class Scrapyard {
 public:
  // Anything whose dismantle() frees a slice, and returns true once the rest can go at once.
  template <class T>
  void add(std::unique_ptr<T> scrap) {
    heap_.emplace_back([owned = std::shared_ptr<T>(std::move(scrap))] { return owned->dismantle(); });
  }

  void free_slice() {
    if (!heap_.empty() && heap_.back()()) heap_.pop_back();
  }

  [[nodiscard]] bool empty() const { return heap_.empty(); }

 private:
  std::vector<std::function<bool()>> heap_;
};

}  // namespace perch::host
