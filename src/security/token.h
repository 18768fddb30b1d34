#pragma once

#include <string>

namespace perch::security {

// "perch_" and 256 random bits in hexadecimal.
std::string new_token();

// What a site keeps of a token: its SHA-256 in hexadecimal. A token cannot be guessed, so it needs no slow
// hash.
std::string hash_token(std::string_view token);

bool is_token_hash(std::string_view text);

}  // namespace perch::security
