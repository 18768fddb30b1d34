#pragma once

// Results as text. Everything is rendered from the JSON that --json would print.

#include <functional>

#include "cli/sites/client.h"

namespace perch::cli {

struct Arguments;

void print_json(const Json& value);

// The answer to a change of one site: as JSON with --json, and otherwise as `line`. Both name the site if the
// context file has several.
void print_change(const Arguments& arguments, Json answer, std::string_view line = {});

// A field as a table shows it, found by its keys with slashes between them; "-" if it is absent or empty.
std::string text_at(const Json& row, std::string_view pointer);

std::string format_duration(double seconds);
std::string format_time(int64_t unix_ms);
std::string format_bytes(uint64_t bytes);

// Green, yellow or red by what the word means, if stdout is a terminal.
std::string coloured(const std::string& state);

struct Column {
  using Cell = std::function<std::string(const Json& row)>;

  Column(std::string heading, const char* pointer);
  Column(std::string heading, Cell render) : title(std::move(heading)), cell(std::move(render)) {}

  std::string title;
  Cell cell;
};

// Of a field in seconds, which may be absent.
Column short_duration(const char* title, const char* key);

// Of a token.
Column expiry_column();

// Prints rows as they come. A column is as wide as its widest cell so far.
class Table {
 public:
  explicit Table(std::vector<Column> columns) : columns_(std::move(columns)), widths_(columns_.size()) {}

  void print(const Json& rows);

 private:
  std::vector<Column> columns_;
  std::vector<size_t> widths_;
  bool titled_ = false;
};

}  // namespace perch::cli
