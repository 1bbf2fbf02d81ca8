// The model's settings and its state. Rates are in chunks a second, and times in seconds.
#pragma once
#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <vector>
using namespace std;

// Every setting, with the value that describes the product. Arguments of the form NAME=VALUE change them.
inline map<string, double> settings{
    {"seed", 1},
    {"step", 1},
    {"until", 500000},
    // The transport, fitted to the simulator: how fast a circuit's pace climbs, and how much it wanders.
    {"growth", .4},
    {"wobble", .2},
    {"open_cost", 45},  // chunks that a connection wastes when it opens
    {"upkeep", .8},     // and chunks that it wastes in each second
    // Guards and lanes, as in directory/client.
    {"seed_guards", 3},
    {"delist_s", 10},    // until the list drops a dead relay
    {"spare_below", 1},  // a seeder with fewer working lanes adopts a spare
    {"pinned_classes", 1},
    // Free hops, as in rendezvous/client/free_hops.py.
    {"redraws", 3},
    {"overloaded_class", 6},
    // The controller, as in swarm/download/tuning.py and weight.py.
    {"min_size", 2},
    {"max_size", 24},
    {"max_connection_rate", 120},
    {"most_chunks_counted", 1e9},
    {"reference_size", 9},
    {"rate_exponent", .9},
    {"remaining_exponent", .55},
    {"age_exponent", .2},
    {"complete_preference", 1.5},
    {"price_exponent", 4},
    {"least_weight", .25},
    {"least_mean_weight", 0},
    {"turns", 1},  // 0: guards have no line
    // A bound that no design can reach.
    {"one_relay", 0},  // 1: all relays are one relay, which is perfect balance
};
#define SETTING(name)                               \
  ([] {                                             \
    static const double value = settings.at(#name); \
    return value;                                   \
  }())

const double CHUNK = 1110, CELLS_PER_MBIT = 1e6 / 8 / 1260, USABLE = .97, SURVIVES = .97;
const double NEVER = 1e9, DAY = 86400;
enum Side { SEED, DOWNLOAD, ANY };
enum Hop { GUARD, MIDDLE, RENDEZVOUS, SEED_MIDDLE, SEED_GUARD, HOPS };

inline double now = 0;
inline mt19937_64 generator;
inline double uniform(double low = 0, double high = 1) { return low + (high - low) * (generator() >> 11) * 0x1p-53; }
inline double normal() { return (uniform() + uniform() + uniform() - 1.5) * 2; }

// Moves an average with this time constant towards a value, for one step.
inline void follow(double& average, double value, double seconds) {
  average += (value - average) * -expm1(-SETTING(step) / seconds);
}

struct Outage {
  double from, to, mbit;
};

struct Relay {
  double mbit, sent = 0, duty = 0, relist_at = NEVER;
  int side;
  bool listed = true;
  vector<Outage> outages;
  double capacity = 1;  // now, in cells a second
  // relay/load.py
  double flows = 0, mean_flows = 0, mean_weight = 0, mean_users = 0, weight_per_flow = 4, users_weight = 0;
  int load_class = 0;

  double mbit_at(double time) const {
    double least = mbit;
    for (auto& outage : outages)
      if (outage.from <= time && time < outage.to) least = min(least, outage.mbit);
    return least;
  }
};

struct Guard {
  int relay, middle = -1;  // Only a seeder's has a middle.
  int circuits = 0, load_class = -1;
  double heard_at = 0, rate = 0, reports = 0, measured_at = -NEVER;
};

struct GuardSample {
  vector<Guard> guards;
  int adopted = 0;
  double stranded_at = NEVER;
};

struct Peer {
  int user, circuits = 0, measured = 0;
  double last_rate = -1, rate_sum = 0;
};

struct Circuit {
  int peer = -1;
  array<int, HOPS> hop = {-1, -1, -1, -1, -1};
  array<int, HOPS> load_class = {};
  double opens = 0, closes = NEVER, pace = 0, rate = 0, mean_rate = 0, carried = 0, unreported = 0;
  double weight = 1, asked_weight = 1, wanted_weight = 1, rate_per_weight = 0;
};

struct User {
  bool is_origin, is_public;
  double stays_s, up, down, start, sleeps_at, sleeps_s;
  vector<int> collections;

  double have = 0, done = NEVER, full_until = -1, turn_until = 0;
  double typical_rate = 200, smoothed_size = 6, claim = 6, resampled_at = 0;
  int size = 6;
  GuardSample samples[2];
  vector<Peer> peers;
  vector<Circuit> circuits;
  vector<int> middles, drawn_classes[SEED_MIDDLE];

  bool is_complete() const { return is_origin || done < NEVER; }
  bool is_awake(double time) const { return !sleeps_s || fmod(time + DAY - sleeps_at, DAY) >= sleeps_s; }
  bool has_left() const { return now > done + stays_s; }
};

inline vector<Relay> relays;
inline vector<User> users;
inline vector<double> sizes, injected;  // of each collection: its chunks, and those that complete seeders have sent
inline vector<vector<int>> sources;     // and the users who have announced it

inline bool works(int relay) { return relays[relay].capacity > 0; }
inline double chunks_left(const User& user) { return sizes[user.collections[0]] - user.have; }
