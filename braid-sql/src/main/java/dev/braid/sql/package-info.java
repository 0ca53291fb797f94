/**
 * Compiles a job file into a plan.
 *
 * <p>JSqlParser supplies the tokens and parses the expressions. The statements and their clauses
 * are read here from its tokens, and only listed forms are accepted, so no clause is ever ignored.
 */
package dev.braid.sql;
