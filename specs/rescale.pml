/*
 * The split of an aggregate task: R16. No reader gets a lower or a wrong row, the result topic gets
 * every row, and no restore needs a deleted object.
 *
 * One partition grows to EVENT_COUNT events, whose keys 0 and 1 alternate. The parent has both keys,
 * and each of its two children has one. A revoked epoch of the parent runs until it is fenced. Tasks
 * crash up to CRASH_COUNT times in all, and a crash may destroy a checkpoint. Readers may route by
 * either count, and the source adopts the new one at any time. HAS_SINK adds a result topic, and
 * HAS_BACKUPS adds the backups, the rewriting of inherited runs and the deletion of the parent.
 *
 * Each line gives a size, then the rules whose removal must make an assertion fail at that size:
 * CHECK EVENT_COUNT=2,CRASH_COUNT=1,HAS_SINK=0,HAS_BACKUPS=0 SPLIT_BEFORE_STOP CHILD_SKIPS_PARENT_FENCE CHILD_SKIPS_BARRIER
 * CHECK EVENT_COUNT=2,CRASH_COUNT=1,HAS_SINK=0,HAS_BACKUPS=0 OLD_SOURCE_SERVES_CHILD PARENT_GETS_ONE_SECTION
 * CHECK EVENT_COUNT=2,CRASH_COUNT=1,HAS_SINK=0,HAS_BACKUPS=0 CHILD_ANSWERS_FOREIGN_KEY CHILD_ANSWERS_PARENT_QUERY
 * CHECK EVENT_COUNT=2,CRASH_COUNT=1,HAS_SINK=1,HAS_BACKUPS=0 CHILD_DROPS_UNCONFIRMED_KEYS
 * CHECK EVENT_COUNT=1,CRASH_COUNT=2,HAS_SINK=0,HAS_BACKUPS=1 INDEPENDENT_BEFORE_BACKUP DELETE_AFTER_ONE_CHILD
 * CHECK EVENT_COUNT=4,CRASH_COUNT=2,HAS_SINK=0,HAS_BACKUPS=0
 */

#define bit(element) (1 << (element))
#define countEvents(key, offset) (((offset) + 1 - (key)) / 2)
#define NO_HEAD 15

/* The children are owners 0 and 1. The parent's revoked epoch has an entry of its own. */
#define PARENT 2
#define REVOKED 3
#define isChild (_pid < PARENT)
#define ownsKey(key) (!isChild || _pid == (key))

/* isInherited tells that the state references an object under the parent's prefixes. */
typedef TaskState { byte cursor, count0, count1, unconfirmedKeys; bool isInherited }
typedef Owner { TaskState state; byte head = NO_HEAD; bool isLoaded }
Owner owners[4];

/* By owner. A child without a checkpoint or a backup of its own sees the parent's. */
TaskState checkpoints[3], backups[3];
byte ownCheckpoints, ownBackups;
bool areParentObjectsDeleted;

/* The cluster's state, and the reports that the coordinators have. */
bool isSplit, isParentStopped;
byte independentChildren;

bool hasSourceNewCount;
byte endOffset, crashCount, publishedVersions[2], topicVersions[2];

#define self owners[_pid]
#define getCount(key) ((key) == 0 -> self.state.count0 : self.state.count1)
#define isPublishing (self.isLoaded && self.head != NO_HEAD && self.state.cursor >= self.head)
#define isAssigned (isChild -> isSplit : (_pid == PARENT && !isParentStopped && !isSplit))

#ifdef CHILD_SKIPS_PARENT_FENCE
#define isFenced (isChild || !owners[REVOKED].isLoaded)
#else
#define isFenced (!owners[REVOKED].isLoaded)
#endif

#ifdef OLD_SOURCE_SERVES_CHILD
#define isServed true
#else
#define isServed (!isChild || hasSourceNewCount)
#endif

/* A source with the old count has one section, which goes to the task with index 0. */
#ifdef PARENT_GETS_ONE_SECTION
#define getsKey(key) (hasSourceNewCount -> (key) == _pid % 2 * isChild : _pid != 1)
#else
#define getsKey(key) (hasSourceNewCount -> ownsKey(key) : _pid != 1)
#endif

inline copyState(target, source) {
  target.cursor = source.cursor;
  target.count0 = source.count0;
  target.count1 = source.count1;
  target.unconfirmedKeys = source.unconfirmedKeys;
  target.isInherited = source.isInherited
}

inline clearOwner(owner) {
  owner.state.cursor = 0;
  owner.state.count0 = 0;
  owner.state.count1 = 0;
  owner.state.unconfirmedKeys = 0;
  owner.state.isInherited = false;
  owner.head = NO_HEAD;
  owner.isLoaded = false
}

/* CheckpointLoader behind an InheritingObjectStore, and ChildMetadata. */
inline inheritState(stored) {
  copyState(self.state, stored);
  self.state.isInherited = HAS_BACKUPS;
#ifdef CHILD_DROPS_UNCONFIRMED_KEYS
  self.state.unconfirmedKeys = 0
#else
  self.state.unconfirmedKeys = self.state.unconfirmedKeys & bit(_pid)
#endif
}

#define publishRow(key, version) \
  assert(version == countEvents(key, self.state.cursor) && version >= publishedVersions[key]); \
  publishedVersions[key] = version

inline checkTopic(key) {
  assert(!HAS_SINK || (self.state.unconfirmedKeys & bit(key))
         || topicVersions[key] >= getCount(key))
}

inline writeRow(key) {
  publishRow(key, getCount(key));
  topicVersions[key] = getCount(key);
  self.state.unconfirmedKeys = self.state.unconfirmedKeys & ~bit(key)
}

active [4] proctype owner() {
end:
  do
  :: d_step { /* Restores the newest checkpoint. */
       isAssigned && !self.isLoaded;
       if
       :: isChild && !(ownCheckpoints & bit(_pid)) -> inheritState(checkpoints[PARENT])
       :: else -> copyState(self.state, checkpoints[_pid])
       fi;
       assert(!(self.state.isInherited && areParentObjectsDeleted));
       self.isLoaded = true
     }
  :: d_step { /* No checkpoint is readable, so it restores the backup (R15). */
       HAS_BACKUPS && isAssigned && !self.isLoaded && isFenced && crashCount > 0;
       if
       :: isChild && !(ownBackups & bit(_pid)) -> inheritState(backups[PARENT])
       :: else -> copyState(self.state, backups[_pid])
       fi;
       assert(!(self.state.isInherited && areParentObjectsDeleted));
       self.isLoaded = true
     }
  :: d_step { /* Takes the head after the fence (R6, R7). */
       self.isLoaded && self.head == NO_HEAD && _pid != REVOKED && isFenced && isServed;
#ifdef CHILD_SKIPS_BARRIER
       self.head = (isChild -> 0 : endOffset)
#else
       self.head = endOffset
#endif
     }
  :: d_step { /* Applies one offset. */
       self.isLoaded && self.state.cursor < endOffset && isServed;
       if
       :: getsKey(self.state.cursor % 2) ->
          self.state.count0 = self.state.count0 + 1 - self.state.cursor % 2;
          self.state.count1 = self.state.count1 + self.state.cursor % 2;
          self.state.unconfirmedKeys = self.state.unconfirmedKeys | HAS_SINK * bit(self.state.cursor % 2)
       :: else
       fi;
       self.state.cursor++;
       self.head = (isPublishing -> 0 : self.head)
     }
  :: d_step { isPublishing && ownsKey(0); publishRow(0, self.state.count0); checkTopic(0) }
  :: d_step { isPublishing && ownsKey(1); publishRow(1, self.state.count1); checkTopic(1) }
#ifdef CHILD_ANSWERS_FOREIGN_KEY
  :: d_step { /* A reader that does not know of the split asks the first child for key 1. */
       isPublishing && _pid == 0;
       publishRow(1, self.state.count1)
     }
#endif
#ifdef CHILD_ANSWERS_PARENT_QUERY
  :: d_step { /* It asks for a page of all the parent's keys, and the reply lacks key 1. */
       isPublishing && _pid == 0;
       publishRow(1, 0)
     }
#endif
  :: d_step { isPublishing && ownsKey(0) && (self.state.unconfirmedKeys & 1); writeRow(0) }
  :: d_step { isPublishing && ownsKey(1) && (self.state.unconfirmedKeys & 2); writeRow(1) }
  :: d_step { /* Writes a checkpoint. */
       self.isLoaded && self.head != NO_HEAD && _pid != REVOKED;
       copyState(checkpoints[_pid], self.state);
       ownCheckpoints = ownCheckpoints | bit(_pid)
     }
  :: d_step { /* Copies its checkpoint to its backup. */
       HAS_BACKUPS && self.isLoaded && self.head != NO_HEAD && _pid != REVOKED && (ownCheckpoints & bit(_pid));
       copyState(backups[_pid], checkpoints[_pid]);
       ownBackups = ownBackups | bit(_pid)
     }
  :: d_step { /* Rewrites the inherited runs without the sibling's key. */
       self.isLoaded && self.state.isInherited && self.head != NO_HEAD;
       assert(!areParentObjectsDeleted);
       self.state.count0 = (_pid == 0 -> self.state.count0 : 0);
       self.state.count1 = (_pid == 1 -> self.state.count1 : 0);
       self.state.isInherited = false
     }
  :: d_step { /* InheritedRuns.isIndependent. Here a later checkpoint is never older than a backup. */
       HAS_BACKUPS && isChild && self.isLoaded && !self.state.isInherited &&
#ifndef INDEPENDENT_BEFORE_BACKUP
       (ownBackups & bit(_pid)) && !backups[_pid].isInherited &&
#endif
       (ownCheckpoints & bit(_pid)) && !checkpoints[_pid].isInherited;
       independentChildren = independentChildren | bit(_pid)
     }
  :: d_step { /* Crashes. */
       self.isLoaded && _pid != REVOKED && crashCount < CRASH_COUNT;
       crashCount++;
       clearOwner(self)
     }
  :: d_step { /* The parent's worker is revoked, and keeps its lease for now. */
       _pid == PARENT && isPublishing && crashCount < CRASH_COUNT && !owners[REVOKED].isLoaded;
       crashCount++;
       copyState(owners[REVOKED].state, self.state);
       owners[REVOKED].head = 0;
       owners[REVOKED].isLoaded = true;
       clearOwner(self)
     }
  :: d_step { _pid == REVOKED && self.isLoaded; clearOwner(self) }
  :: d_step { /* The parent stops, with or without a last checkpoint. */
       _pid == PARENT && !isParentStopped;
       isParentStopped = true;
       clearOwner(self)
     }
  od
}

active proctype cluster() {
end:
  do
  :: d_step { endOffset < EVENT_COUNT; endOffset++ }
  :: d_step { !hasSourceNewCount; hasSourceNewCount = true }
  :: d_step { /* SplitPlanner. */
#ifndef SPLIT_BEFORE_STOP
       isParentStopped &&
#endif
       !isSplit;
       isSplit = true
     }
  :: d_step { /* A child is not ready, so the parent restarts as it is. */
       isParentStopped && !isSplit;
       isParentStopped = false
     }
  :: d_step {
#ifdef DELETE_AFTER_ONE_CHILD
       independentChildren != 0;
#else
       independentChildren == 3;
#endif
       areParentObjectsDeleted = true
     }
  od
}
