package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.plan.SourcePlan;
import java.util.List;

/**
 * Views that entered a job together, and the source tasks that serve only them. So a later view
 * cannot change the routing, the hot sets or the rejections of an earlier one (R1).
 *
 * @param firstView the group has the views from this index up to the next group's
 * @param source has the columns that these views refer to
 * @param startOffsets the first offset that these views cover in each partition
 * @param checksEarlierViews whether a record that fails in an earlier view is rejected for these
 *     views too. It is false without {@code strict_types}, and in the groups that were stored
 *     before version 6.
 */
public record ViewGroup(
    int firstView,
    SourcePlan source,
    List<Long> startOffsets,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean checksEarlierViews) {}
