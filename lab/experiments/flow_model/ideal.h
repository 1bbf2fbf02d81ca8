// yardstick/ideal.py, which is too slow for thousands of downloads.
#pragma once
#include "network.h"

inline void share_fairly(vector<int>& ids, vector<double>& rates, double total) {
  ranges::sort(ids, {}, [&](int id) { return rates[id]; });
  for (size_t n = 0; n < ids.size(); n++) total -= rates[ids[n]] = min(rates[ids[n]], total / (ids.size() - n));
}

// Returns each user's ideal seconds, given the downloaders in the order of their arrival.
inline vector<double> ideal_seconds(const vector<int>& arrivals) {
  const double per_mbit = 1e6 / 8 * .9 / CHUNK, step = SETTING(step), setup_s = 10;
  vector<double> took(users.size()), left(users.size()), rates(users.size()), askers(users.size());
  vector<vector<int>> holders(sizes.size()), asking(sizes.size());
  for (size_t id = 0; id < users.size(); id++)
    if (users[id].is_origin)
      for (int collection : users[id].collections) holders[collection].push_back(id);
  vector<int> active;
  auto next = arrivals.begin();
  for (double time = 0; next != arrivals.end() || !active.empty(); time += step) {
    for (; next != arrivals.end() && time >= users[*next].start + setup_s; next++)
      active.push_back(*next), left[*next] = sizes[users[*next].collections[0]];
    vector<int> wanted;
    for (int id : active) {
      int collection = users[id].collections[0];
      if (asking[collection].empty()) wanted.push_back(collection);
      asking[collection].push_back(id);
      rates[id] = users[id].down * per_mbit;
    }
    for (int collection : wanted) {
      erase_if(holders[collection], [&](int id) { return took[id] && time > users[id].start + took[id] + users[id].stays_s; });
      for (int id : holders[collection]) askers[id] += asking[collection].size();
    }
    for (int collection : wanted) {
      double mbit = 0;
      for (int id : holders[collection]) mbit += users[id].is_awake(time) * users[id].up * asking[collection].size() / askers[id];
      share_fairly(asking[collection], rates, mbit * per_mbit * pow(SURVIVES, 4));
    }
    for (int collection : wanted) {
      asking[collection].clear();
      for (int id : holders[collection]) askers[id] = 0;
    }
    double relay_mbit = 0;
    for (auto& relay : relays) relay_mbit += relay.mbit_at(time);
    share_fairly(active, rates, relay_mbit * per_mbit * SURVIVES * SURVIVES / 3);
    erase_if(active, [&](int id) {
      if (rates[id] * step < left[id]) return left[id] -= rates[id] * step, false;
      took[id] = time + left[id] / rates[id] - users[id].start;
      if (users[id].stays_s) holders[users[id].collections[0]].push_back(id);
      return true;
    });
  }
  return took;
}
