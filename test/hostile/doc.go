// Package hostile sends real nodes legal SQL that is made to exhaust them: huge
// values, endless functions and statements that are slow to plan. Each must end
// in an error or an answer, and leave the node serving within its memory.
package hostile
