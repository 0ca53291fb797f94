package dev.braid.state;

/**
 * The store of a task that was split (R16). Each child continues from its checkpoints and its
 * backup, and reads their objects in place until it has rewritten its own keys.
 *
 * @param firstChildEpoch the objects of lower epochs are the parent's, and all others the child's
 * @param childKeys the keys of the parent's runs that belong to this child
 */
public record ParentStore(
    String prefix,
    String backupPrefix,
    String stateName,
    int firstChildEpoch,
    KeyFilter childKeys) {}
